# 552. The proxy keeps its batch until a newcomer waits

## The problem

[A warden stands in](421-the-board-of-spare-pages.md) on a dry ring's wait list for hungry clients that have no seat there. The returner of a burst skipped that proxy after a near waiter's turn, which is 0.11 s.
The board takes up to 0.09 s of that to show the batch, and a new seat takes over a dozen round trips.

## The options

| Option | Verdict |
|---|---|
| The warden takes the batch, and gives it back later. | It would need a seat and a ledger, and its death would hide the batch for a lease. |
| Hungry clients take seats wherever pages may come back. | That opens every server, which the board exists to prevent. |
| **The proxy announces itself as a distant waiter does.** | The clients need no change, and the batch is still overdue after 0.45 s. |

The proxy leaves as soon as the server has one more client and the list one more waiter, or over two others wait. So a near newcomer does not wait out the 0.45 s.
The price falls on one or two waiters that already have seats. While others are hungry elsewhere, they get the ring's last batch up to 0.34 s later than before.

| The asker's round trip | 2 ms | 5 ms | 10 ms | 15 ms | 20 ms | 30 ms |
|---|---|---|---|---|---|---|
| Failures in 60 seeds, if the proxy is skipped | not run | 21 | 60 | not run | not run | not run |
| Now | 0 | 0 | 0 | 0 | 6 | 60 |

From 20 ms it is still a known issue. A longer hold would take from the second in which a return must be free again.

## The first `Empty` stays at 0.1 s

It is four waits of up to 30 ms: for the warden to see the ask, to look at every server, to write, and for the client to read. On paper, two could go.
That would not help the default deadline of 5 ms. Only a proof that is kept fresh beforehand would, and that costs an idle client in a full pool ten round trips a second. `Busy` is a true answer meanwhile.

## `few-free` reuses its returns because its pool is small

We took its low share of returns through the ring for a fault of the search for pages. But that workload has the peak's rate in a pool of half the peak's size.
Reserves may have 4% of the pool, so a mean refill is under four batches, and the policy then prefers a client's own returns.

These are two runs each of 36da0c02, in turn on 32 quiet cores, with `scripts/workloads NAME --via c --seconds 6 --set clients.threads=44`.

| Workload | Pages in the pool | Through the ring | Missed |
|---|---|---|---|
| `few-free` | 134 M | 39%, 39% | 0.12%, 0.11% |
| `tidewell --set pool.pages_per_server=33554432`, on four servers that all have room | 134 M | 54%, 52% | 0.10%, 0.10% |
| `few-free --set pool.pages_per_server=8388608` | 268 M, as at the peak | 93%, 94% | 0.063%, 0.061% |

We changed neither the policy nor the workload, so `few-free` as it stands still misses its target.
A client judges the budget by its own servers, which here are the crowded ones. Weighting each by its clients might close the gap between the first two rows. We did not build that.
A slice of 80 clients showed nothing, with 99.9% through the ring, since the rule depends on the fleet's size.
