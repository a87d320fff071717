# One budget for the reserves

**Status:** superseded by [decision 175](175-one-window.md). It was adopted, in `crates/protocol/src/client/policy/`. It supersedes the policy of decisions
[13](13-refuse-early-in-a-shortage.md), [14](14-refill-at-each-renewal.md), [27](27-one-planner-for-all-servers.md),
[28](28-a-large-fleet-takes-turns.md), [29](29-keep-pages-where-they-will-be-used.md) and [31](31-fewer-larger-transactions.md).

The runs on this page are at a quarter of full size. At full size, this policy [collapsed in a nearly full pool](48-a-nearly-full-pool-on-a-full-machine.md) until it learned to reuse returns.
The choices for bulk returns and for the idle share [were changed later](91-bulk-returns-take-turns.md).

## The problem

The old policy had about 96 numbers and nine tests for "pages are short". Each had been added for one symptom. It was
tuned on a steady, warm load, and [gave way under any other](runs/main-job-before.md): through C, a step from idle to the peak missed
40% of its grabs for as long as the load lasted.

## The design

This is the textbook problem of stock keeping. A client keeps a *safety stock* for surprises, and a *cycle stock* for what it
will use until its next refill. The fleet has one budget for both: 1.5% of the pool, or half of the free pages if that is less.

- Every client keeps an equal share of the budget, even when idle. At Tidewell's size that is 160 ms of the mean demand, so a step
  finds pages at hand.
- The fleet keeps up to twice the budget on top, divided by each client's share of the demand. The heads of the rings show the fleet's demand.
- The tick is the longest of 450 ms, 225 ms and so on that the cycle stock lasts for. So the tick follows the volume.
- As the rings run dry the budget falls to zero. Every reserve is then given back without a rule of its own.

## Options

These runs are at a quarter of full size through C, on virtual machines of 8 AMD EPYC cores. Machines differed by up to a quarter, so
each comparison ran on the same machines in turn.

    scripts/workloads NAME --via c --set warm_up_s=3 --seconds 6 --set clients.count=160 \
        --set pool.pages_per_server=16777216 --set load.pages_per_s=6375000

**How much of a nearly full pool may the reserves have?** The workload is `scarce`. The shares were set by a throwaway variable.

| Idle share of the free pages | Busy share | Misses, % | Background cores | Commit |
|---|---|---|---|---|
| 0.25 | 0.5 | 0.11, 0.10, 0.12 | 2.5, 2.3, 2.6 | 006a8d3 |
| 0.25 | 2 | 0.089, 0.099 | 2.1, 2.5 | 4ed3d48 |
| **0.5** | **1** | 0.074, 0.092, 0.092 | 2.1, 2.5, 2.4 | e91df7f |
| 1 | 2 | 0.071, 0.070, 0.093 | 1.9, 1.9, 2.5 | |

The last row is cheapest. But with it a lone idle client would empty the ring, give everything back and start over. With a busy share of 2,
the lanes were so shallow that half of the draws lost their CAS. We chose the row that leaves slack.

**Should a fleet's bulk returns be spread out?** The workload is `bursts`, with six runs of each.

| Option | Misses, % | In the worst second, % | Commit |
|---|---|---|---|
| A large outbox waits for the client's next tick | 0.28 to 1.3 | 0.96 to 6.3 | 59723df |
| **A large outbox is given at once** | 0.034 to 0.31 | 0.054 to 1.2 | cbcf245 |

**May workers wake the background thread while a refill is under way?** The workload is `wide`, with 640 clients, on three machines.

| Option | Misses, % | Commit |
|---|---|---|
| Yes | 0.12, 6.7, 3.1 | cbcf245 |
| **No** | 0.12, 0.12, 0.10 | ffe6092 |

In a shortage each refusal woke the background thread, which found nothing new to do. Its high priority then took the processors from the refills themselves.

**Full batches, or whatever the outbox has?** With full batches (136b34e) the background took 0.93 cores against 0.98 at the peak, and 2.4 against 2.5
in `scarce`, in one run each. That is within the noise. We kept full batches because the planner's arithmetic assumes them.

## Wrong guesses

- We expected spreading bulk returns to help, because the old policy did that. It was worse in every pair of runs.
- We blamed a new budget for a collapse of `scarce` on three machines. Our script had given those runs four times the clients.
- An idle client kept nothing if its share was under half a batch. With 10,000 clients every grab was then cold (18d758e).
- Loading the ends of the ledger's buckets ahead of the appends (f89fef4) should have hidden their cache misses. It raised that function's
  share of the machine from 1.0% to 1.6%, and was removed in 370702f. The ledger's id set still takes a quarter of the background thread's time.
