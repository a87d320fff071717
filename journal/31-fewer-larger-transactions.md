# Fewer, larger transactions for a wide fleet

**Status:** adopted, in `403b407` and `5b96397`. The linger of 460 ms stands, and so does the preference for a server that gets a transaction anyway. The planner
around them was rewritten (decision [41](41-one-budget-for-the-reserves.md)).

## The problem

`wide.toml` has the peak's load from 2,560 clients. On one 32-core machine it missed a third to two thirds of its grabs. These
are single runs of a part of it on 16 cores, while the other 16 were in use. Half of the fleet is:

    taskset -c 0-15 keelring bench workloads/wide.toml --seconds 15 --set clients.count=1280 \
        --set load.pages_per_s=12750000 --set pool.pages_per_server=33554432

**How we knew where the time went.** One client in 17 logged its round trips. With a quarter of the fleet, so that nothing
queued, a client made 10.3 in each tick. Four are the least that four leases need, and two looks of the watch share their
packets. The rest came from 2.9 transactions, for only two batches each way. A transaction costs a round trip however little it moves.

## The options

| | Round trips a tick | Background cores |
|---|---|---|
| Before | 10.3 | 4.0 |
| Orders favour a server whose driver transacts anyway | 10.2 | 4.1 |
| **And a return may linger for three ticks, not two** (403b407) | 8.9 | 3.7 |

The first change alone gained nothing. Two ticks' returns are often less than half a batch, and such a batch must first be
merged with one from the ring, which ate the saving. We did not run the longer linger alone. It is 460 ms, from 400, and
applies only while the ring is stocked. The favour replaced two constants for the size of a deal.

With half the fleet, 16 cores are just enough, so a small saving matters:

| 15 s at half size | Misses | In the last second |
|---|---|---|
| Before | 54% (20 s), 4.9%, 48% | 33%, 0.14%, 52% |
| After | 3.7%, 14%, 26% (12 s) | 0.15%, 0.14%, 5.5% |

So the steady state meets the target, with about a fifteenth of the processors to spare. **The start does not.** For its first
seconds every client fills its reserve and grows its ledger at once. The load falls behind, and that small margin takes long
to work the backlog off.

### What did not help

None of these was committed.

| Tried | Result |
|---|---|
| Memory nodes that look at their sockets only every 0.25, 0.5 or 1 ms | 10, 5.6 and 3.4% missed, against 8.1%: within the noise. The nodes' cores fell from 2.3 to 1.7. It would slow every cold grab to flatter an emulator. |
| Nodes that do not run in real time | 47% missed, and no recovery |
| Queueing the ledger's changes by groups of buckets, for fewer cache misses | a tenth less time in the ledger, which is 2% of the background thread's |
| Claiming ledger space ahead while a ledger grows | half as many such round trips at the start, and 3.3% missed against 1.7% |

**The design that we did not build.** A driver could claim its slots along with one renewal and commit them with the next, which
is four round trips a tick. But 1,280 *idle* clients and their servers already used 6.2 cores, against 10 at full load, of which we guess that 2 go
on the pages themselves. So it could save a fifth at most, for owner tags that stay twice as long and a planner that must look a tick
further ahead. Most of the cost is the kernel's, for TCP and for waking threads, and a real NIC has neither.

The evictions in these runs had [another cause](30-each-side-frees-its-own-memory.md).

## The choice

We kept both changes of the first table.

In turn on an idle 32-core machine, three runs of 20 s each:

| | M pages/s | Misses | In the last second | Round trips a second | Violations |
|---|---|---|---|---|---|
| ea5d395 | 15.5, 19.3, 21.9 | 43, 28, 16% | 8, 9, 18% | 194,000 | `evicted` 4 in the first |
| 5f49a15 | 24.4, 23.6, 25.7 | 10, 12, 3.4% | 0.14, 0.27, 0.13% | 158,000 | none |

## Wrong guesses

**The favour had a price.** The same runs showed the peak's p99 rising from 1.41 to 1.47 us, to 1.47 to 1.66. A busy client gives to
every server in each round, so favour saves it nothing, but it made its reserves uneven, and workers had to look past empty ones.
A round that has a batch for every server is now dealt evenly (5b96397). In turn with 5f49a15, four runs each: 1.54 to 1.60 us
against 1.60 to 1.66. On another machine that won back only part of it (1.6 us at first, then 1.9, now 1.8), and we did not find the rest.
Neither dealing every round evenly nor the old chute made a difference that we could see.
