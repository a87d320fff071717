# 660. Where the workers' time goes

**Status:** stands; three targets stay missed. It follows [573](573-what-the-main-job-still-misses.md).

## The problem

At the peak, our workers took about ten cores and Redis's eight, behind the same cache. Nobody had measured why.
These are single runs of 24c1a698 on a *slice*: 96 clients at the peak's rate, on five cores of a busy virtual EPYC.

| Through | Workers' cores | Missed, % | p99, us |
|---|---|---|---|
| C | 1.4 | 0.026 | 1.9 |
| Rust | 1.1 | 0.015 | 0.8 |
| Redis | 1.1 | 0.013 | 0.7 |
| Nothing | 1.0 | 0.006 | 0.4 |

**So the gap is C's handles, and the shared library's own cold pages. The ring adds nothing to it.** Redis's client is linked into the benchmark, and refuses no stale handle.

| A worker's 261 ns a page, by `perf record` | ns |
|---|---|
| The benchmark: its check of ownership; picking pages to return; its clock; its records and the rest | 38; 34; 9; 62 |
| The kernel: sleeping and waking | 55 |
| C's return: the miss on the handle's word; three CASes; copies that stall; the checks | 8; 14; 6; 13 |
| C's grabs; transfers and the rest | 16; 7 |

For Redis, a return took 14 ns and a grab 10.

## What changed, and what each gained

The figures are from profiles of that slice, one before and one after.

| Change | ns a page |
|---|---|
| The benchmark picks 256 pages and prefetches them, before it moves any. The picks are the same as before. | 34 to 13 |
| Its check of ownership prefetches 32 entries ahead. Each claim and release is the same atomic as before. | 38 to 31; in `bursts`, 75 to 48 |
| It passes its own array to `keelring_return_pages`, without a copy. | 4 to 0 |
| A grab of several pages makes its handles from front to back, with the key in registers. | 4.1 to 3.5 |
| A return of several has two passes in place of five. | **41 to 41** |
| A handle reaches the cold calls of a return in registers. It went through the stack at every return, which had 13% of the call's samples. | not timed apart |
| The benchmark reads a call's size before it starts the clock. | not timed apart |

Two fleets then ran at once, three times, with all but the sixth change. The new one took 8 to 11% fewer cores in all, and its p99 fell from 1.8, 1.8 and 2.0 us to 1.5, 1.5 and 1.7.
**Most of that is the benchmark's own saving, which Redis gets too.** So does the allocator that does nothing: in `bursts`, it now begins 0.37% of its grabs late at full size. Earlier figures for all cores, lateness and `flat-out` are not comparable with later ones.

A batch with a bad handle now seizes the handles before that one for a moment, and restores them. A thread that uses one of those meanwhile gets `KEELRING_IN_USE`, as it would beside any return.

## The rows that stay missed

| Row, on 32 quiet cores | The distance from the limit | What was tried |
|---|---|---|
| Half of Redis's misses | Misses follow the time in a grab, and Redis's grab is our own cache. **The limit is 1.0.** Half of Redis's is what the allocator that does nothing misses. | The handles' loop, above; [the fast path for several pages](570-several-pages-have-a-fast-path.md) |
| `single`: 1.0% missed, with a median of 1.5 us, in one run. Nothing: 0.14% and 0.26 us. | The target needs 0.6 us. In the slice, the library waits 0.2 us for its code, 0.3 for the client and the caller's handle, and 0.2 for the cell and the word, one after another. | A hint that is renewed at every grab: 1.09 to 1.02 us, but all threads would write one more line. Huge pages for the heap: 1.41 and 1.41. |
| `flat-out`: 72 and 75 M pages/s through C, and 105 M through Rust on 28 cores | At 150 M, 32 cores have 213 ns a page for everything. C's run took 320, and Rust's 267. | The prefetches above; huge pages for the benchmark's long lists, which we kept |

## Wrong guesses

- We expected a rolling prefetch to hide the miss on C's word. A prefetch that misses the TLB holds the core up until its walk of the page tables ends, so it still has a quarter of the call.
- We looked again for a way to drop one of the three CASes. Each that we found can tell another thread that a held page is gone, as [461](461-a-return-carries-its-index.md) says.
