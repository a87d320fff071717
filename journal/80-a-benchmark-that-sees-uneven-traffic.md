# A benchmark that sees uneven traffic

**Status:** in force. [The runs](runs/main-job-before.md) show what the client did when the benchmark first saw it.

## The problem, and how we knew

The benchmark said that Keelring served Tidewell's peak with 0.05% misses. A separate load generator, written against the
C library alone, missed a large share of its grabs at the same rate, and never recovered from a step out of idleness.
Both were right. Ours called only the Rust library, at a steady rate that was warm before the measuring began, and its
workers ran at nice 19, so they could never take a core from a background thread. No user's engine is that polite.

The report also had two blind spots. A grab that began 900 ms late and then took 1 us counted as a success. And a grab
counted in the second in which it was made, so a thread that was still behind at the end left its backlog uncounted.

## The options

| Question | Option | Result |
|---|---|---|
| How to call C | Link the C library's Rust crate, and call its `extern "C"` functions | Not built. The optimiser could inline the calls, and thread-local storage would be cheaper than it is in a shared library. |
| | **Load the shared library with `dlopen`** (`c0cd826`) | The steady peak missed 9.1% through C and 0.053% through Rust. It also lets today's generator measure an old build (`da695af`). |
| How to know what the machine misses | An allocator that returns at once, without ids | Not built. The ownership table is 27% of the generator's time, so this baseline would be too easy. |
| | **Make up scattered ids, and enter them in the table** (`c0cd826`) | At the peak it misses 0.006% and uses 6.4 cores. It delivers 148 M pages a second before it drops many grabs. |
| When a grab counts | In the second in which it was made | A backlog blames the seconds after an overload, and disappears at the end of the run. |
| | **In the second in which it was due** (`c0cd826`) | A test schedules a billion grabs for one second, and finds them all in the report. |
| How to write many workloads | One self-contained file for each | Not built. Combinations would multiply the files. |
| | **Each part is a factor on a thread's rate, and files lay over each other** | `mixed.toml` is a list of seven other files, and `--random` draws from the same parts. |
| How to bill background time | The threads that exist after connecting | This favoured Redis, whose workers do their own reads and writes, while Keelring's background thread did them. It would also miss a thread that starts later. |
| | **Every thread that is not a worker, and beside that the workers' time inside reads and writes** | The script adds the two figures. At Keelring's peak the second is 0.2 cores. |

Every figure comes from `scripts/workloads NAME --via rust,c,nothing`; the page of runs has the settings.

## Smaller choices

- **Workers keep the priority that they start with.** `tidewell-faults.toml` is the only fault workload that was large
  enough to get nice 19, and it now asks for that value. A part that a workload does not use draws no random number, so
  every older workload has the same schedule as before.
- **A C status code does not say which lease was lost,** but the checker needs to know. The generator keeps one handle
  of each lease, and after `KEELRING_LEASE_LOST` it asks `keelring_check` about each of them. It never asks at other
  times, because the answer counts as being told, and a telling that nobody records looks like a double hold.
- **A dry pool is measured from the ownership table,** which knows how long each page was free. The figure is the longest
  overlap of such a time with an unbroken series of refusals. It needs nothing from the allocator's own records.
- **An overloaded thread returns only what it got** (`returns_min = 0`). With the usual rule, a thread returns half of
  what it asked for even when it was refused. Eight times the peak would then empty the clients within seconds, and
  the run would measure returns.

## What the generator costs

`perf record` on a tenth of the fleet, with the allocator that does nothing, gave these shares: about a third for
sleeping and waking, 27% for the ownership table, 13% for picking pages to return, 9% for the timed loop and its clock,
and 8% for the histograms. The first two are what a real fleet and an honest check cost, so we left the generator as it is.

Besides its load, a full-size run takes 3 s to format, 4 to 7 s to fill, 1 s to start and about 2 s to end. In the final
drain a single client must then fetch 48 M pages, so `drain = false` skips that. Half of the format is the shuffle. A faster
shuffle would change the order of the ids for every seed, and with that the fault tests, so we kept the slow one.

## What failed, and our wrong guesses

- We expected ten hot clients to be the hardest traffic. It was among the easiest: 0.05% missed through Rust and 0.3%
  through C. The client gave way when the machine's cores ran out, and a few busy clients cost fewer cores than many.
- `sizes.toml` hides the misses of large grabs, because a miss is counted for each call and few calls are large. So
  `large.toml` has nothing but 16 MiB grabs.
- The first meter told workers from background threads at the start of the first measured second. All 640 processes
  then read 49 files of `/proc` at once. We suspected this when, with the allocator that does nothing, one run in a
  thousand began 29 ms late. The meter now does that work before the load; we did not measure the tail again.
- The ownership table could name 32,767 leases, and 10,000 clients have 40,000. Each server now has names of its own.
- A run of 10,000 clients takes over 30 s more than its load. They are started one after another, and we left it so.
