# Check for starvation, at the size of the real fleet

**Status:** stands. The code is `testing/check/src/starvation.rs`, `testing/sim/src/checker/starvation.rs` and the suite `fleets`.

## The problem

A page that a client reuses counts as grabbed again, so `late_return` is silent while one client keeps a pool's last pages to itself.
A trial with ten clients had found no starvation. With 640, a newcomer got nothing for seconds. No checker could have said so.

## The rule, and how we read it

`starved` is defined in [promise 4](../docs/promises.md). Three of its words needed a number or a choice.

- A client *keeps asking* if at most 0.25 s pass between its grabs. The probe already used that gap for a dry pool.
- Every client that makes a grab at any time of the wait counts as *asking*, whether it is served or not. The other reading, only those that were refused, convicts more often.
- A return counts unless a fault concerned its server, its returner or the hungry client, during the wait or in the second before. A fault of a third client excuses nothing.

Every part of a wait is judged, and not only its beginning, because the returns may start late.

## The options for the real checker

These were compared only on paper.

| Option | Why not, or why |
|---|---|
| Judge from the existing counts of each second | The shorter limit needs the returns of half a second, and of each server. |
| An event for each call | That is 25 million events a second at the peak. |
| **One summary for each client and tenth of a second**, with the first and last time of each kind of call | Chosen. It is 6,400 summaries a second at the peak, and the ends of a wait are exact. Summaries are shifted like events, so `merge` checks them too. |

The simulator has its own, shorter judge, because it knows the true times and judges while it runs.

## Both fail on the policy of a41b433

The machine was busy with other builds during the real runs.

| Run | Result |
|---|---|
| `keelring-lab sim --suite fleets --seeds 90`, 640 clients | 12 of the 45 seeds that stage a dry pool with busy clients starve somebody. In seed 8, a client gets nothing for 5 s, while 102 ask and the others return 165,960 pages in the first half. |
| `keelring-lab bench workloads/starving.toml`, 400 processes, one run | `starved`: the probe gets nothing for 1 s, while one other client returns 68,593 pages in the first half. 0.5% of the returns went through the ring. The run also had one `late_return`, after the load. |
| The same with `load.returns_min=0.5`, one run | Clean. |
| That, with 64 processes, one run | Clean. |

Without the new checks, 120 seeds of `fleets` pass. So its crashes of up to 639 clients, its outages and its round trips of 200 ms found nothing else.
A seed takes about 1.5 s of one core.
