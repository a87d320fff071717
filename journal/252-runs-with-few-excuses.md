# Fault runs with few excuses

**The problem.** A fault excuses the pages that it can have held up, and a crash does so for 9 s. So the checker had an excuse for some page
in 78% of `storm`'s time, and in 93% of the soak's. Those shares were also averaged over the servers, which hides an outage that moves from server to server.

| Option | Verdict |
|---|---|
| Make fewer faults. | One crash every 18 s is the most that leaves half of the time. That is not frequent. On paper only. |
| End a crash's excuse when the victim's pages are seen again. | Clients cannot see the pages that the victim had in reserve, so the checker would have to guess. On paper only. |
| Strike in rounds, so that the excuses overlap. | Chosen. It also puts pauses, cuts and the reclaimer's own death inside the reclaims. |

A probe keeps the pool dry through each reclaim. A recovered page then reaches a worker at once, so the report times the reclaim from what clients saw,
and no excuse shortens that time. The report's new line `no excuse` counts only the time in which no page of any server had one.

## The runs

Each run is `keelring-lab bench workloads/NAME.toml --seed N`: 64 clients for 120 s, on a shared machine of 32 cores whose load was between 90 and 1,400.
The runs of seed 1 came before the faults that are aimed at a reclaimer.

| Workload | Seed | Faults | No excuse | Crashes timed | Slowest reclaim | Violations |
|---|---|---|---|---|---|---|
| `strict` | 1 | 112 | 61% | 24 of 24 | 0.58 s | none |
| `strict` | 2 | 114 | 55% | 24 of 24 | 0.80 s | none |
| `strict-servers` | 1 | 111 | 59% | 48 of 48 | 0.82 s | none |
| `strict-servers` | 2 | 112 | 56% | 49 of 49 | 0.90 s | none |

All eleven kinds of violation were checked in each run. The fault test `few_excuses` is a small run of the same kind.

## Wrong guesses

- The first `strict` aimed a pause at a client in the middle of a reclaim. It never struck, because wardens win every reclaim. It is now aimed at a warden.
- When a reclaimer was killed, the servers' records said 2.1 to 2.3 s, although workers had the pages after 0.9 to 1.7 s. That looked like a hole in the checker.
  But a second reclaimer keeps the empty seat for 1.5 s, until the first one's WRITEs are over, and `seats_emptied_s_max` includes that wait.
