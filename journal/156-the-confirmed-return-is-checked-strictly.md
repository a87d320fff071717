# The confirmed return is checked strictly again

**Status:** stands. The code is `testing/outsider/trials/reuse.c` and `testing/sim/src/checker/confirmations.rs`.

## The problem

A client could confirm a return, take the same pages from the ring again, and die with them. The trial that showed this
[was loosened twice](runs/review-of-changed-tests.md), until 6 of 12 kills sufficed. The simulator's check of reused pages was loosened too (9f94658).

## The trial

The three workloads are the same, and the returner is busy until its last call. Each workload has 16 kills. Eight come as the call ends,
and eight come from 5 to 900 ms after it began. In every kill, every page of the last return must reach another client within 1 s.

The other client begins to ask only after the kill. If it asked from the return on, it would have the pages before the returner could take them back, and the later kills would prove nothing.

The trial's very first rule covered every page that the victim had ever returned. We did not restore that, because a page that the victim claimed from the ring before its last call counts as grabbed.
Those pages must still be back within 9 s.

At a41b433, on a busy machine, **5 of 48 kills failed**: one of 16 after `return_confirmed`, and four of 16 after a flush among eight busy clients. All five were later kills, which the old trial never made.
All 12 controls, which confirm nothing, failed as they must.

`scripts/test` runs the trial as the step `confirmed-returns`, on the tests' build and on four to eight cores. We checked that the trial can still fail there.
At a41b433, 3 kills failed on four cores and 4 on eight, and four of these seven were kills at once. The tests' build of the same refill policy had 0, 1 and 3 failures in three runs on four cores.
So one run can miss the defect, and the simulator's check below is the surer one.

## The simulator

| Check | At a41b433 |
|---|---|
| For 1 s from the start of a confirmed return, its client takes nothing from the ring, unless one of its workers starts a grab after the call began. | 571 of 2,000 seeds of `storms` fail, and 103 of 200 of `pools`. In 344 of the former, the client took a page that it was confirming. |
| A flush must deliver a reused page even if a waiting grab has picked it up. This undoes 9f94658. | Seed 107624 of `storms` and seed 70003032 of `pools` fail again. |
| A reused page's second runs from its return, and every refusal is held against it. | No failure in 6,000 seeds of `storms`, 500 of `pools` and 400 of `grabs`. |

A take needs several round trips, and the first may have been posted before the call. So the first check lets a claim land for 20 ms after the call began, or after a fault that held the claim up.
That claim must have none of the pages that the call confirms.
