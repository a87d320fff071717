# A dry ring is visited at a fixed rate

**Status:** adopted, in `crates/protocol/src/client/policy/backoff.rs`, `ring/scan_start.rs` and `driver/search.rs`.

## The problem

When the pool ran dry, the old client's refusals took 11 ms at the 99.9th percentile, and a page stayed free for 4.8 s
([the runs](runs/main-job-before.md)). The servers took three times their usual processor time for a second or two.

## The design

- **One back-off.** After a take that gets nothing, a client waits for the number of clients times 250 us, up to 225 ms. So a dry
  ring gets about the same visits from any size of fleet.
- **Refusals do not wait.** Once a grab has waited in vain, later grabs with short deadlines are refused at once until the rings have batches to spare.
- **Sweepers share their progress.** A client's first sweep reads a whole lap of slots, which is a megabyte at full size. All 640 clients made that
  sweep at once on each server. Now the first sweeper publishes how far each lane is settled.
- **A taker that meets an unfinished give draws no more tickets.** Each further ticket would only skip a batch.
- **A sweep's findings serve several takes,** and each sweeper keeps another random sample of them.

## Options

The workload is `dry` through C on 8 cores, with 400 clients of 12 threads, 4 x 33,554,432 pages and 9 M pages a second. That is more than the machine
can serve, on purpose. Each row is one run.

| Option | A page stayed free for | Late grabs, % | Misses in the second after the shortage, % |
|---|---|---|---|
| Shared scan starts alone | 5.0 s | 35 | 4.8 |
| With the last two changes above (846ae99) | 5.8 s, 4.2 s | 51, 43 | 12, 6.9 |
| With a larger budget (cbcf245) | 4.2 s | 37 | 14 |
| **And no wake-ups during a refill** (ffe6092) | 3.1 s | 27 | 1.9 |

With processors to spare, at [a quarter of full size](41-one-budget-for-the-reserves.md#options), a page stayed free for 0.45 and 0.56 s.

**These runs do not show that the last three points of the design help.** With 640 clients on 8 cores, shared scan starts changed nothing that we could measure, because
the machine was full either way. We keep them because each removes work that we can count.

## What is left

A dry ring still costs its server more than a full one: about four times the round trips in the simulator's model. A full ring needs two round trips for a
transaction, because tickets can be drawn ahead. A dry ring needs four, and a look at its counters. Proving `Empty` also reads every lease word.

## Wrong guess

We took the long-lasting refusals on a saturated machine for skipped batches that nobody found. A log of each client's transactions showed few skipped batches. It showed
transactions of 150 ms, so that more pages were on their way than were free.
