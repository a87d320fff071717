# Bulk returns take turns, and a surge doubles the refill

**Status:** superseded by [decision 175](175-one-window.md). It was adopted, in `crates/protocol/src/client/policy/planner/`. It reverses a choice of [decision 41](41-one-budget-for-the-reserves.md). `bursts` still misses its target.

## The problem

In `bursts`, 160 clients free 25 million pages at once, just as 160 others start from idleness at four times the mean rate. At full size through C, 4 to 9% of the grabs were refused.

The workers' returns alone fill the machine for a while: the allocator that does nothing begins 4% of its grabs late. The background threads of the returning clients then give
everything at the highest priority. The takes of the starting clients queue behind those gives, while their late workers catch up at full speed.

## Options

Each figure is the percentage of misses in one run of `scripts/workloads bursts --via c --set warm_up_s=4 --seconds 4`. The rows of one table ran in turn on one machine.

| A large outbox is given | Through C | Through Rust | Commit |
|---|---|---|---|
| At once | 8.8, 7.3 | 5.4 | a308a71, `X=0` |
| At the client's turn within 225 ms | 4.4, 3.9 | | `X=1` |
| **At the client's turn within 450 ms** | 2.4, 1.8 | 0.91 | `X=2` |

The adopted rule scales the period with the fleet, so a few clients hardly wait at all. An outbox of more than two transactions is given at once, to keep promise 4. So is any outbox whose ring is running low.

| What a refill adds to the high watermark | Misses | Reserves at the peak in the model, % | Commit |
|---|---|---|---|
| Nothing | 5.3, 2.0 | 2.7 | a002e91, `X=0` |
| Three times the watermark, if a worker is waiting | 2.0, 2.9 | | `X=3` |
| The watermark, if the refill could not wait for its tick | 0.49, 1.3 | **3.7** | `X=11` |
| Both | 0.78, 2.3 | | `X=13` |

The third row is best here, but a steady client also refills early now and then, so that row costs a whole percent of the pool at the peak. The adopted rule doubles only the second early refill of a tick.

| | Misses, three runs in turn | Reserves at the peak in the model, % |
|---|---|---|
| Without the rule | 4.1, 4.5, 1.4 | 2.7 |
| **With it** (c885e81) | 0.98, 2.1, 0.85 | 2.7 |

Two earlier runs with the rule missed **36% and 20%**. They were the first runs on a fresh machine, where other workloads have also done badly, and the benchmark used 25 to 27 cores in place of 19.
We did not record how long that machine waited for its host. But [a later run on a quiet host](runs/main-job-final.md) missed 11% too, with reserves at 5.2%. So the host is not the whole cause.
The bad runs all have large reserves in a pool that is nearly used up at each change of group, so the doubling may itself do harm there. That is open.

`cargo test -p keelring-protocol planner::tests` has a test for each of the two rules, and each fails without its rule. The tests show what the rules do, and only the benchmark shows their worth.

## The idle share

| Idle share of the pool, and busy multiple | Reserves in `stages`, % | Reused at the peak, % | Commit |
|---|---|---|---|
| 1.5%, 2 | 4.6, 4.6 | under 1 | a2ca2be |
| **1.25%, 2.4** | 4.1, 3.9 | under 1 | 9eec729 |
| 1%, 2.75 | 3.8 | **7** | two lines of `tuning.rs` |

With the smallest share, the slower clients of the peak are [outpaced](48-a-nearly-full-pool-on-a-full-machine.md), and under 25 M pages a second go through the ring.

## Wrong guesses

Decision 41 found that spreading bulk returns was worse. That was at a quarter of full size, and while [tickets hid most of the free pages](49-tickets-drawn-ahead-hid-the-free-pages.md).
