# A waiter with many lenders

**Status:** the rule is in [`planner/spacing.rs`](../crates/protocol/src/client/policy/planner/spacing.rs). The target of 100 round trips a second in an overfull pool of 128 servers is still missed.

## The problem

When demand passes a pool of 128 servers, a client makes 185 to 415 round trips a second. [A patch](1402/switches.patch) counts them by step in real processes. It counts the wardens' too, who make most of those for the board and about a quarter of the sweeps.

| `full-32+on-128` through C, on six cores | For each client and second |
|---|---|
| While the pool is empty | 100 to 120 sweeps, 70 to 90 polls, 35 for the board, and 33 renewals |
| While it is short | 75 for takes, 55 for gives, 40 for opening servers, 35 to 45 renewals, and 25 sweeps |

The simulator has 7 polls in the empty pool, since the board's proof stands for them there. Our guess is that this proof often comes too late on a busy machine. A client then polls each of its 14 or more lenders.
Each back-off begins at a millisecond, so it takes eight polls to grow, and each poll may bring a sweep. That load makes the machine busier still.

## The rule

A waiter that has more than four lenders waits longer after a poll: up to 28 ms for each further lender, and at most the 225 ms to which its back-off would grow anyway.
That applies only at an empty ring for which at least two others wait, where promise 4 allows 5 s. A ring that stirs still ends the wait.

## What it gains

The whole workload fills six cores with any client, so that its round trips only show how many the cores can make: 200 and 222 before, and 211 with a draft. These runs therefore have 48 clients in place of 160, at the same total rate.
They ran in turn on a busy machine, with the seeds 31 to 33.

| | Without the rule | With it |
|---|---|---|
| Round trips a second | 484, 463, 194 | 198, 199, 183 |
| Connections | 44, 45, 24 | 24, 24, 23 |
| Background cores | 2.4, 2.3, 1.2 | 1.3, 1.3, 1.3 |
| Late grabs | 42, 38, 2.9% | 2.2, 3.1, 1.8% |
| Refused grabs | 33, 32, 32% | 32, 32, 32% |
| Returns through the ring | 44, 40, 40% | 41, 39, 40% |
| Reserves | 2.4, 2.7, 2.3% | 2.3, 2.2, 2.3% |

**The fleet has two states, and the rule seems to keep it out of the costly one.** In the cheap state it gains nothing. Three pairs are few for such a claim, and the machine's other load changed meanwhile.
Both builds also had drafts of [two changes that we took back](1402-round-trips-in-a-full-pool.md), and one of those was limited to tight pools only in the build with the rule. The final code has not been timed.

## What lost

These figures are simulated, in the empty phase of `overload-on-128` with 10 ms of jitter and one seed, where a client made 67 round trips. The first patch above has them all.

| Option | Round trips | Why it is not in |
|---|---|---|
| A proof that is merely late does not restart the back-off. | 63 | With the next option and without the rule, a real run still made 80 to 90 polls. |
| A lender that the board shows empty is dropped at once. | 73 | It is worse, and by reading it would undo the search that replaces a late board. |
| The rule at every ring, and not only in a crowd | 71 | A waiter with one rival is owed its page within 1 s. |

## What stands in the way

- When a pool runs dry, each client opens further servers, at about 19 round trips to join and 32 to count the clients in that second. A new session's count begins with 16 seats and grows in several steps, although its siblings know how sparse the pool is.
- On a sparse server, that count then reads all 4,096 lease words with every renewal. We did not measure what that costs.
- A client that lives on its returns looks at every lender 2.2 times a second beside its renewals, although it reads the board too.
