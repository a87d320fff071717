# An attack on the refill policy

**Status:** two defects are open. A reviewer who wrote none of the code read `policy/`, `cache/`, `driver/serve.rs`, `driver/search.rs` and
`ring/wait_list.rs`, and tried each suspicion through the C library on real processes. The machine had 32 cores and a load of 100 to 180.

## Fixed

| What happened | Cause | Now |
|---|---|---|
| A returner that was killed at once had taken 1,280 of 147,456 confirmed pages back. | The pause in takes began only after the last page was dropped. | It begins with the call. |
| After one grab beyond its limit, a client got no page for 6 s, with 600 free. | Only the largest refusal was remembered, each later refusal prolonged it, and nothing was fetched for it. | Such a refusal hides no other. |
| A grab beyond the limit kept 400 pages from another client for 6 s. | A reserve as large as the limit did not count as hoarding. | It does. |
| A hopeless large grab kept 1,700 pages for 6 s, beside a thread that grabbed one page every 20 ms. | Any popped page restarted the clock. | Half of the reserve must be used. |
| A caller that asked twice a second, among 100 others, got nothing for 6 s. | It lost its place on the wait list after 225 ms. | The client learns the gap, up to 2 s. The longest of 12 waits was 2.5 s. |
| Reuse could overrun a limit (seen only in a test of the planner). | A suspect server's reserve did not count. | It does. |
| A waiter that was skipped still left the list, so the count stayed too low (found by reading). | A waiter could not tell that it was skipped. | The list names its last skipper. |

The simulator starts its flush with all pages handed in, so it cannot show the first defect. The others have tests in `policy/planner/retry.rs`.

**A finder took the batch that a waiter had drawn.** Between a waiter's ticket and its claim, its batch looks skipped, and any sweeper took it out of turn.
With 300 hungry clients, and 256 pages returned for each in 2.5 s, 4 of 12 newcomers got nothing for 6 s. Our first guess was the list's count, but with that mended, 3 of 12 still starved.
A finder now goes out of turn only after 112 ms, and all 12 are served within 1.4 s. [A script](232-a-script-for-each-late-fix.md) shows this.
We also let a waiter skip its sweep when its turn had come. Five of 80 seeds of `crowds` failed in that build, and we dropped it.

**An outage left each waiter on the list twice.** With patient finders, seed 21 of `crowds` had a page in the ring for 1.3 s. Its list had 173 places for at most 100 clients, because a place was forgotten with its session.
A place now belongs to the seat. Any departure still restarts the wait before a skip, so the places of many dead clients may last longer than they should.

## Open

**A far client starves beside near ones.** With 8 hungry near clients, a client 15 ms away is now served within 1.2 s.
From 40 ms on it got nothing for 6 s in every variant that we tried, even with a turn of 340 ms. Its ticket is a CAS on a head that has probably moved since it was read.

**A flush starves a grab that was already waiting.** While one thread flushes every 2 ms, another thread's grab of 200,000 pages ends with Busy after 5 s, in a free pool.
Promise 4 demands that, because only a grab that starts after the call ends the pause. The promise should count a waiting grab too.

## What held

- The trial of confirmed returns passed 48 of 48 kills, and its 12 controls failed as they must. Its returns have at most 256 pages, which is why it missed the first defect.
- Callers that asked every 240 ms, among 8 or 100 others, were served within 1.5 s. We found no false Empty, no busy loop and no wrong "larger than the pool" by reading.
- In `dry.toml`, cut down to 32 clients of 4 threads, the 99.9th percentile was 0.33 ms for all grabs and 0.16 ms for refusals. In `starving.toml` it was 0.014 ms.
- After 400 clients had hammered an empty pool, one client collected 5,000 pages in 0.83 s, in three runs each before and after these fixes.
  Beside our other trials, that took 1.16 s after the fixes, which misses the target of 1 s. If the 400 were stopped, it took 0.25 s.
