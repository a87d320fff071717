# 1410. No grab waits for a sick server's pages

**Status:** stands. The rule is `are_quick_rings_dry`, in `crates/protocol/src/client/policy/planner/waits.rs`.

## The problem

In a second with a silent or slow server, [5.6 to 8.9% of the main job's grabs began late](1300-the-main-job-at-full-size.md), and none of Redis's.

We traced each late run of `main-job-small` at seed 702, and each review of its client. In second 5, one client in a burst had all the late grabs. Its eight threads spent 98% of a quarter of a second in waits, and fell up to 216 ms behind.
Its seven healthy rings had no batch, or one. The silent server's last view showed 163.

A shortage lasts while the rings are *dry*, and grabs with short deadlines are then refused at once. But the planner counted those 163 batches, so it never called the rings dry. Each small refill therefore ended the shortage, and the next grab waited again.
The threads ran at the pace of that trickle, and even the grabs that got a page were late. So entry 1300's guess was right.

## The choice

The rings are now also dry if the *quick* servers lack a spare batch for each client. Those are the servers that answer, and whose refills take at most 50 ms more than twice the fastest's.
A grab still gets any page that is at hand, and still waits until some grab has waited in vain. The client takes from a slow server as before.

All runs were through C on five cores of a busy machine, in turn, at seed 702. The figures are percent of second 5's grabs: missed (late). The slow case is [`slow.toml`](1410/slow.toml), and [one patch](1410/trace-and-switches.patch) has the trace and every option.

| | A silent server | A slow server |
|---|---|---|
| Before | 11.4 (5.4), 13.7 (0), 7.4 (3.4) | 12.8 (12.6), 15.8 (13.4) |
| **The rule alone** | 10.8 (0), 11.1 (0.4) | 8.3 (0.1), 13.0 (0) |
| Leave a silent server's batches out of the window, alone | 10.7 (0), 9.7 (0) | 14.0 (6.7), 10.6 (8.6) |
| Both | 11.8 (0), 11.1 (0) | 10.9 (0), 11.3 (1.7) |
| Both, and at dry rings let grabs wait for a quarter of the time | 10.4 (0), 8.6 (0), 10.7 (0.2) | 13.7 (0.2), 13.5 (2.5) |
| The rule and [the lower priority](bug-background-threads-starved-the-workers.md), as shipped | 12.0 (0) | 9.0 (0) |
| Redis | 10.8 (0) | 10.9 (0) |

The second option halved the fleet's reserves in that second, from 1.1 to 0.5% of the pool, but saved no miss beside the first. The last one won a point in one case and lost two in the other.

**The rule turns late grabs into refusals.** The misses in all are within the noise of the old client's and of Redis's, and beside the silent server the old client's best run beat every new one. Before it, late grabs got pages that were returned after they were due.

## What it costs

A client whose quick rings are low stops waiting after one vain wait, where it used to go on for 50 ms. So a burst that a short wait would have carried can now be refused.
One of the slow case's seven runs with the rule refused 3.2% in second 3, where no other run missed anything. We did not trace it.

On two fresh seeds, the first 19 s of `main-job-small` never filled the pool. The shipped client missed 0.076% at seed 901, against 0.080% before. At seed 902 it missed 0.089 and 0.187%, against 0.041 and 0.294%.
In the second pair, the second in which the server became slow had 2.0% refused, where the old client had 3.5% late.

## What stands in the way

- **The pages are not there.** We expected that the healthy servers still had some. In that second, the workers held 95.5% of the pool and the reserves had 0.5 to 1.1%. By our reckoning a killed client's pages were 2.3%, and the silent server's ring and returns 2%. The perfect allocator has all of those at once.
- **A new client is late beside a slow server.** `connect` waits up to 200 ms for its other homes once one is ready. The job restarts clients in second 16, which then had 0.4 to 1.8% of late grabs. We left that wait, since a first large grab or a pair needs those homes.
- **Busy cores make grabs late by themselves.** With two fleets on the five cores, 7 to 49% were late under every option.

Nothing here ran at full size.

## The test

The planner's `the_pages_of_a_slow_or_silent_server_are_no_reason_for_a_grab_to_wait`.
