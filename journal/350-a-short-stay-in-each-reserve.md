# 350. A page that others wait for stays in a reserve for 90 ms

## The problem

[A fault test failed by chance](bug-late-return-in-a-long-shortage.md), because a returned page reached no worker for 2.3 s while a probe wanted every page.
A trace of 238,391 returns showed that each page was claimed within 0.29 s. Some then lay unused in up to five reserves in turn, for about 0.4 s each.

In a shortage, a grab with a short deadline is refused at once. Its client fetches pages on the chance that the caller tries again. If the caller has gone to sleep,
the pages lay there for two periods of `UNUSED_AGE`, and then went to the next waiter, whose caller may have gone too. The probe is only one waiter of nine.

The scene `turns/detours` has the test's shape in the simulator: eight clients of two threads, and one that wants everything, for 12 s. Its *steady* load is the test's.
In its *sleepy* load, a tenth of the grabs are for 256 pages, and a thread rests for about a second after each.

## The options

The table has the longest journey of a page in each run, in simulated time, as the median and the worst of 12 runs, or of 80 where marked.
"Served" is the share of small grabs that succeed under the steady load. Threads rested for uniformly random times.

| Option | Steady | Sleepy | Served |
|---|---|---|---|
| Before (80 runs) | 1.17, 1.83 s | 2.35, 4.59 s; 61 runs over 2 s | 83% |
| Smaller refusals do not keep the memory of a large one alive | 1.09, 1.48 s | 2.33, 4.13 s | 83% |
| A stay of 112 ms (80 runs) | 0.82, 1.28 s | 1.54, 2.62 s; one run over 2 s | 75% |
| A stay of 56 ms | 0.64, 0.78 s | 1.65, 1.96 s | 63% |
| 112 ms, also for 450 ms after the last waiter was seen (80 runs) | 0.83, 1.32 s | 1.52, 1.95 s | 75% |
| All three, and only the retry's pages are kept after 50 ms without a grab | 0.86, 1.39 s | 1.62, 2.38 s | 75% |

Our first guess was the stale memory of a large refusal, and it gained nothing. Only the stay matters. With a stay, each of the sleepy load's worst journeys
was that of one or two pages, as are [kept for callers that ask seldom](bug-single-return-kept-for-seconds.md). That promise stands, so the scene allows that load one late page for each client.

**A fixed stay failed two other tests.**

- In the model of 640 clients at a dry ring, a client takes enough for 225 ms. With a stay of 90 ms it gave back what it was about to use: 32% of the pages were trimmed, against 4.0% before.
  A stay that grows with the fleet gave 5.2%, but leaves large fleets with the old bug. So a stay is renewed while workers are using the pages up.
  If their pace must finish the pages in two more stays, 9.9% are trimmed, and with four, 5.8%.
- A caller that was 200 ms away starved in seed 391 of `turns`. We did not trace that. [Such a caller is known to miss returns during its own gives](bug-seldom-and-distant-callers-starve.md), and one give
  takes it longer than the old aging did. So stays do not apply where a transaction takes over 225 ms.

## The decision

A stay is 90 ms, and is renewed at a pace of four stays. When it ends, the pages are trimmed, and a refused large grab is no longer fetched for. A waiting grab keeps its pages, and an expected caller keeps one.

With exponential rests, as in the real test, the longest journeys were 0.82 and 1.05 s in 16 steady runs. In 32 sleepy runs they were 1.03 and 1.43 s, leaving out eight pages.

**The cost.** Beside a client that wants everything, callers that never wait get 76% of their small grabs, where they got 83%. A large grab that does not wait must be tried again within about 90 ms of its pages' arrival.
The bound is one of chance: a page can still meet many absent callers in a row, but needs about four times as many to be late.

**The tests.** `turns/detours` fails in three of its six seeds with the planted bug `page-rests-in-every-reserve`. The planner's `tests/stays.rs` has each rule.

**Real processes,** four runs at a time on two cores: the fault test's workload was clean in both of its runs, and its slowest returns took 0.95 and 1.05 s.
With the sleepy load, two runs of four reported one late page each. That fits a page that is kept for a seldom caller, but we did not trace them. The old code failed six runs of ten with that load, and passed one more beside these.
