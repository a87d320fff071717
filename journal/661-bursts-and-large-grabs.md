# 661. A flood waits, a surge is followed, and a window has four large grabs

**Status:** stands; `bursts` still begins too many grabs late. It amends [175](175-one-window.md), and brings back two ideas of [91](91-bulk-returns-take-turns.md).

## Why `bursts` was refused

Between 0.008 and 0.54% of its grabs were refused. We suspected [the node's one thread](572-a-quiet-node-works-on-one-thread.md), and **that guess was wrong**: see the first two rows below.

A log of the refusals showed rings with thousands of batches, and clients that were fetching from two to four servers. Often one or two of those had been silent for 50 ms.
When a burst ends, 7,680 workers become runnable at once, and the emulated servers queue for the same 32 cores. The burst's gives arrive just then. The next group's window lasts for 60 ms, and grew only with an estimate that has a memory of 300 ms.

## The options

    scripts/workloads bursts --via c --seconds 8

[A patch](661/switches.patch) has the designs as switches. The rows of each half ran in turn on one machine of 32 cores. In the first half, the log itself held refused workers up.

| Design | Refused, % | Late, % |
|---|---|---|
| As before | 0.28, 0.024, 0.004, 0.012, 0.051 | 14, 10, 9.7, 9.8, 9.8 |
| A node never moves its sessions to one thread | 0.006, 0.068, 0.023, 0.051 | 11, 11, 11, 10 |
| | | |
| As before | 0.27, 0.011, 0.047 | 14, 11, 9.9 |
| A flood of returns leaves in the second half of its linger | 0, 0.018, 0.015 | 8.9, 9.6, 9.3 |
| **And a client that only grabs sizes its window by the last 37 ms** | 0, 0.001, 0.012 | 13, 9.2, 10 |
| As before, with `pool.real_time`, so that a server never waits for a core | 0.017, 0.001, 0.001 | 11, 9.8, 11 |
| Both rules, and that | 0, 0.010 | 9.5, 11 |

The first run on each fresh machine was much the worst, so compare the others. Both rules are kept, and the workload is unchanged. **The target of 0.01% was met in two runs of three.**

What is kept is narrower than what was timed. An outbox of 64 batches still leaves at once and still wakes the client, for promise 4. A flood waits only while the rings have four batches for each client. One large grab is no surge.
**That version has not run at full size.** In a slice with one server, on crowded cores, its one run was refused 0.058%. Four runs without the rules gave 0.012 to 0.72% there.

## The late grabs

The target is 1%. A group frees 25 million pages in one instant, and the next group's workers wait behind that work. Each nanosecond a page adds about a millisecond, and so 0.1% of late grabs.
The allocator that does nothing is at 0.37%, which leaves about 6 ns a page for the library. One CAS takes 5. [660](660-where-the-workers-time-goes.md) brought the figure from about 15% to 10, on different machines and mostly by the benchmark's own savings, and the flood's wait gains up to one more.

## `large`

No grab of `large` found the reserves empty. Its median is 45 us and its p99 500 us, which we put down to the background thread taking the core of the worker that woke it. The window had 3.7 grabs, so a second grab before the timer woke that thread.

| Design | Missed, % | Through the ring; reserves, % |
|---|---|---|
| As before, on 32 cores | 0.74, 0.31, 0.23 | 99; 3.4 |
| A worker wakes the thread only when no grab is left, in turn with that | 0.46, 0.19, 0.11 | **90**; 3.4 |
| As before, in a slice on crowded cores | 2.1 | 99; 3.5 |
| **The window has room for four grabs**, there | 1.6 | 99; 3.8 |

Both make the third grab the one that wakes. The first spends the slack that a distant server needs, and sends returns past the ring, so we kept the second. In the slice it also cut the lists of `sizes` from 50 a second to 35.

## Two rows that needed no change

These are single runs on 32 cores, before the rules above.

- **`churn`'s worst client has under 1,000 grabs.** It missed 1.5%. Of the clients with 1,000, which the target names, the worst missed 0.30%. `scripts/workloads` now prints that too.
- **`few-free` missed 0.067%.** Only 37% of its returns pass the ring, as [552](552-the-proxy-waits-for-a-newcomer.md) explains.
