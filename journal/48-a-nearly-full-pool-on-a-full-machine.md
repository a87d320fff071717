# A nearly full pool on a full machine

**Status:** open. Nothing from this page is shipped.

## The problem

The [one budget](41-one-budget-for-the-reserves.md) was chosen at a quarter of full size, where `scarce` misses 0.09%. At full size on 32 cores,
`scarce` [refuses 18 to 31% of its grabs](runs/main-job-after.md). The old policy missed 0.096% through Rust, and 20% through C.

In the collapse the held share falls to 95.5%, and the reserves have 0.5%. So about 4% of the pool is free but reaches no worker.
We believe that those pages are skipped batches, but we have not counted them. The model says that a healthy `scarce` needs 130,000 round trips a second or more,
which fills the machine. Gives then finish late, and takers pass their slots.

## Options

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

Only the last two rows ever leave the collapse. They change nine numbers at once and ran once, so we do not know which change matters, and we did not ship them.
The next step is to separate the floor for the tick from the sweeping, and to count the skipped batches.

With affinity and a larger budget, `stages` through C missed 0.093%, and the first second of `step` missed 0.29%. The shipped policy had 1.2% and 8.1% on another machine.
No option helped `wide`, which stayed at 37 to 42%.

## Wrong guesses

- A quarter of the fleet on a quarter of the cores is not a fair model. Its round trips are cheaper, and the back-off depends on the size of the fleet.
- We expected affinity to save over half of the round trips. It saved 14% in the model and nothing at the real peak. A few pages of the other servers keep coming back,
  and a short batch costs up to seven round trips in a deep ring, because it must be merged first.
- We blamed the back-off of 225 ms, which is longer than the free pages last. A shorter back-off changed little.
