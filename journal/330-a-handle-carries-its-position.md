# A handle carries its position

**Status:** adopted, in `client/cache/{handle,cells}.rs` and `crates/ffi/src/table/`. It replaces [two bits for a handle](75-two-bits-for-a-handle.md).

## The problem

A handle had a lease and an index. Two things need more. [Zeros](331-unwritten-bytes-read-as-zeros.md) need state for each grab,
which cannot be in a handle, since C copies those. And a ledger that is an array of cells cost 2.7 ns a page in a prototype,
against 19 for the set of ids, but only if a return says which cell it vacates.

## Options

Only the last was built. The others were judged on paper.

| Where a grab's state is found | Objection |
|---|---|
| In an array by the page's index | Ids are shuffled, so all of it gets memory: 128 MiB for each server of 256 GiB, at two bytes a page. |
| In a hash table by index | The background thread must reset entries, and may not wait for a worker. That needs a growing table without locks. |
| By a position, in a handle of 8 bytes that has no index | `Page::index` would miss the cache, and would be wrong after a lost lease. |
| **By a position, in a handle of 12 bytes** | `Page::into_raw` needs a `u128`. |

The reserve has an index and a position in each word, and the return set has a lease and a position. So both still move a page
with one atomic. The background thread fills and vacates the cells. The ledger does not use them yet.

C's handle has 64 private bits, which cannot take a position beside an entry and a serial number. So the entry now is the position.
Sixteen entries can then no longer share a generation, and each has a word of four bytes. The background thread starts that
generation, so a grab only reads it. The table's cursors, free list and trimming have gone. A second array from entries to positions would have
kept them, at 64 bytes for each old word and a second miss for each return.

## Figures

    cargo bench -p keelring-ffi --bench grab

Nanoseconds a page, in three runs in turn on four cores of a busy virtual machine. C is the static library. "Before" is 2acfcf6b,
so "after" also has the wide server numbers.

| Call | Threads, held | Before | After |
|---|---|---|---|
| Rust grab | 1, 400,000 | 50.8, 48.6, 50.5 | 49.5, 49.6, 51.1 |
| Rust return | 1, 400,000 | 20.8, 19.4, 20.7 | 19.7, 20.2, 20.7 |
| Rust grab of 64 | 1, 400,000 | 12.8, 12.7, 13.4 | **17.2, 17.3, 17.7** |
| C grab | 1, 400,000 | 69, 66, 68 | 57, 58, 59 |
| C grab of 64 | 1, 400,000 | 23, 23, 24 | **29, 28, 28** |
| C return | 1, 400,000 | 121, 116, 122 | **128, 140, 140** |
| C return | 4, 400,000 | 110, 107, 104 | **127, 129, 126** |
| C return | 1, 4,000 | 44, 45, 46 | **70, 74, 76** |

Single calls in Rust are level. A grab and a return in C together cost about 5% more with many pages held, and 16% more for one thread with few.
In a profile, two thirds of a C return is the wait for its word and the CAS on it. Why a batch costs more is not known.

Cells and words keep the size of the client's largest burst, as its other buffers do. The old table gave memory back.

## The background's cache miss

We guessed that reading a returned page's index from its cell would cost a few nanoseconds. But with millions of pages held,
[the background's time doubled](runs/cells-on-32-cores.md). So cells are now vacated 64 at a time, and their loads have a loop of their own.
These are nanoseconds a page for that step alone, with random positions on four servers. The fleet has not been run again.

| Cells of each server | One by one | 64 at a time |
|---|---|---|
| 115,000 | 10.2, 10.8, 12.7 | 6.8, 7.7, 8.9 |
| 3,400,000 | 38, 36, 38 | 24, 22, 24 |
| The same on huge pages, which the client does not ask for | 35, 36, 35 | 18, 18, 17 |

Only a return that carries its index would remove the miss. Lease, index and position do not fit one atomic word.
A second word beside it is unsafe, because a worker that has stalled could store to that word much later.

## What failed

- We guessed that a batch waits for the reserve's cache lines, which are now twice as many. Loading them all first gave 17.9 ns.
- We guessed that a C return waits for a line which the background thread's core shares. A `prefetchw` in the grab gave 72 ns.

Neither change was kept.
