# A client that the ring cannot keep up with reuses its own returns

**Status:** adopted, in `crates/protocol/src/client/policy/planner/reuse.rs`. It amends [decision 18](18-returns-go-through-the-ring.md).

## The problem

The [one budget](41-one-budget-for-the-reserves.md) was chosen at a quarter of full size, where `scarce` misses 0.09%. At full size on 32 cores,
`scarce` [refused 18 to 31% of its grabs](runs/main-job-after.md), and `wide` missed 32 to 66%.

Both have the same cause. With 98% held, or with 2,560 clients, each client's part of the budget is one to four batches. The client
must then visit a ring for every batch or two. The model counts 130,000 round trips a second for `scarce`. Real runs made 180,000 for `wide`, against 42,000 for the peak.
A round trip over TCP costs about 130 us of processor time, so the machine fills. Gives then finish late, the rings look emptier, the budget shrinks, and the clients visit more often still.

## First attempt: change the numbers

Commit 186afec makes each client of a large fleet prefer one server, by rendezvous hashing. Commit b354f44 reads the policy's numbers from the variable `X`.
Its values are, in order: affinity, the share of free pages, the busy multiple, slack in the tick, a floor for the tick, a multiple for large outboxes, divisors for the first and
the longest back-off, clients for each dry batch, a multiple for the sweepers, whole batches, and multiples for the low watermark and the idle share.
Values that a row leaves out are as shipped: `0,.5,2,1,0,1,1,1,16,1,1,1,1`. Write all thirteen values.
Each figure is one run of `scripts/workloads scarce --via rust,c --seconds 4`, with a warm-up of 1 or 2 s. The shipped policy's 18% is from a run of 8 s.

| Option | `X` | Misses through Rust, % | Through C, % | Round trips a second |
|---|---|---|---|---|
| As shipped | | 24 | 18, 31 | 100,000 to 127,000 |
| Affinity | `1` | | 29 | 112,000 |
| Twice the budget | `0,1` | | 39 | 84,000 |
| Both | `1,1` | | 37 | 86,000 |
| Both, and ticks of at least 56 ms | `1,1,2,1,.1` | | 32 | 103,000 |
| The same, with four times the budget | `1,2,2,1,.1` | | 27 | 121,000 |
| A back-off that starts at 28 ms | `0,.5,2,1,0,1,8` | 20 | 32 | 108,000 to 125,000 |
| A back-off of 56 ms | `0,.5,2,1,0,1,4,4` | 25 | 35 | 107,000 to 118,000 |
| Affinity, more budget, 28 ms | `1,.75,2,1,0,1,8` | 19 | 27 | 116,000 to 134,000 |
| More budget, 14 ms | `0,.75,2,1,0,1,16,2` | 21 | 31 | 108,000 to 129,000 |
| More cycle stock, and no whole batches | `0,.5,6,1,0,2,8,1,16,1,0,.6` | 37 | | 110,000 |
| Affinity, and no whole batches | `1,1,2,1,0,1,8,1,16,1,0` | 33 | | 98,000 |
| **Ticks of at least 112 ms, and everybody sweeps** | `0,1,4,1,.2,3,8,1,16,20,0,.6` | by the second: 32, 9.3, 0.085, 28 | | 103,000 |
| **The same, with affinity** | `1,1,4,1,.2,2,8,1,16,20,0,.6` | by the second: 24, 4.4, **0.084, 0.087** | | 87,000 |

Only the last two rows ever leave the collapse, and they change nine numbers at once. No row helped `wide`, which stayed at 37 to 42%.
We shipped none of them. Commit 3cb00c7 removed the variables and the affinity.

## Second attempt: avoid the visits

A client in these workloads returns about as many pages as it grabs. It was giving those pages to a ring and taking others, a few at a time. The options differ in when the client
moves pages from its own outbox to its own reserve instead. The figures are from the model (`keelring-lab sim --model CASE --scale 16`), in thousands of round trips a second, with the share of pages that were reused.

| When a client reuses | `steady` | `hot` | `scarce` | `wide` | Commit |
|---|---|---|---|---|---|
| Never | 42, in a real run | | 130 | 180, in a real run | |
| Never, but it ticks less often and keeps more | | | 112 | 155 | dce3ee7, `X=0,0,0,3.5,1.2` |
| At every refill between ticks | 30, **22%** | 29, **58%** | 37, 77% | 126, 75% | not committed |
| If its reserve does not last until its turn to visit | 30, **16%** | 27, **77%** | 26, 90% | 57, 97% | dce3ee7, with a seventh value of 1e9 |
| The same, unless a refill is two batches from each server | 35, 6% | 29, 4% | 22, 91% | 57, 97% | dce3ee7 |
| **The same, with the mean of the servers' counts of clients** | 35, 0.3% | 31, 0.2% | 25, 89% | 58, 97% | 65de102 |

The peak must go through the ring, because that is what the benchmark claims to measure, and because pages must really move between clients. So the third and fourth rows were out.
In the fifth row, some clients still believed that the fleet had over 900 clients. Each server's count comes from a sample of 16 seats, and the policy used the largest of the four.

Reusing only between ticks leaves short outboxes at the ticks, and a short batch costs up to seven round trips in a deep ring. That is why the third row does so little for `wide`.
An outpaced client therefore reuses at its ticks too, and rounds up by a batch so that nothing short is left.

At full size through C, on one machine in one call:

| `scarce` | Misses, % | Background cores | All cores |
|---|---|---|---|
| Without reuse (3a819fb, `X=0`) | 23 | 14 | 32 |
| With reuse (850f084, a2ca2be) | 0.10, 0.11 | 3.8, 3.9 | 16, 17 |

The first row already has [the fix for hidden batches](49-tickets-drawn-ahead-hid-the-free-pages.md), so that fix alone does not cure `scarce`. [The run log](runs/main-job-final.md) has the final figures.

## Should every client reuse when it is about to run out?

Commit 850f084 added a third watermark. Below it, any client refilled from its outboxes without waiting for the rings. It was removed in ddb6f1d.

| | With the third watermark | Without |
|---|---|---|
| First second of `step` through C, misses in % | 0.072, 0.072 | 0.073, 0.073 |
| The model's `slow` with a delay of 250 ms, refused in % | 1.7, or 13.8 if returns also wake the client | 0.26 |

It gained nothing in the step, and it did harm beside a slow server. We did not find out exactly why.

## What reuse costs

- In `scarce` and `wide`, 82 to 97% of the returns no longer reach a ring. The report counts them in `reused_per_s`, and not in `returns_per_s`. These two workloads
  now show that the allocator serves its workers. They no longer show that the ring carries 25 M pages a second.
- A confirmed return promises that the page is in the ring. So a flush now moves the reused pages that no worker has grabbed back to the outbox, along with the pages ahead of them in the reserve.
  The simulator's checker requires that, and the planted bug `flush-forgets-reused` shows that it does.
  A reviewer found two gaps in the first version. A reused page that was being trimmed was in neither the reserve nor the outbox, and a flush now waits for such pages.
  A reused page can also lie in another thread's grab, which then fails. A flush would have to wait for that thread, so the promise now counts that page as grabbed.
- In a dry pool, clients that return pages are served before clients that do not. A dry ring still gets each outbox at each tick, so we believed that nobody is shut out. **That was wrong.** Beside 630 idle clients a newcomer got nothing for 5 s, and [the wait list](176-hungry-clients-take-turns.md) is the cure.

## Wrong guesses

- A quarter of the fleet on a quarter of the cores is not a fair model. Its round trips are cheaper, and the back-off depends on the size of the fleet.
- We expected affinity to save over half of the round trips. It saved 14% in the model and nothing at the real peak. A few pages of the other servers keep coming back,
  and a short batch costs up to seven round trips in a deep ring, because it must be merged first.
- We blamed the back-off of 225 ms, which is longer than the free pages last. A shorter back-off changed little.
- We believed that the 4% of the pool which reached no worker in the collapse were skipped batches. Much of it was [tickets drawn ahead](49-tickets-drawn-ahead-hid-the-free-pages.md).
- One run showed the first second of `step` falling from 23% to 0.76% with more eager reuse. The next runs showed that this was noise.
