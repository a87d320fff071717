# Whoever needs pages sweeps, and "empty" needs proof

**Status:** adopted, in `f213575`. The code is in [`ring/sweep.rs`](../crates/protocol/src/ring/sweep.rs).

## The problem

Nobody waits for a slot, so a batch can be left behind the head: a skipped batch. It must
be grabbable within a second. And `Empty` must not be said while any page is free, though free pages
also sit in other clients' reserves, which one-sided verbs cannot see.

## The options

These choices were made on paper, and then tested by the simulator.

| Option | Cost in quiet times | Verdict |
|---|---|---|
| Every client sweeps a share of the slots each second | 1.1 MB/s a server, and shares that must follow the fleet and survive deaths | Needless. |
| **Whoever finds the ring dry sweeps** | nothing | Chosen. |

## The choice

While the ring has other batches, no caller can tell that one was skipped, and the next lap takes it.
So a skipped batch matters only to a client that needs pages and finds none, and that client is running by
definition. Each client remembers a floor for each lane below which every slot is settled, so only its
first sweep reads the whole ring, and polling an empty pool costs a few small READs.

## Wrong guesses

We began a sweep only when every lane looked empty. With many givers some tail has always just moved, so skipped batches piled up until a third of the
pool was out of reach ([decision 15](15-a-taker-waits-briefly-for-its-giver.md)).

## Takers do not close holes

The textbook taker that finds its slot still empty raises the stamp, so that the late giver draws
again. On a nearly empty ring, with pollers 50 us from the server and a giver 5 ms away, the pollers
would close every slot that the giver ever drew, and its return would never land. So takers just pass.
A sweep closes a hole only when it is 250 ms old, and only to let its floor advance.

## Pages in other clients' reserves

Shrinking reserves when the ring is low is not enough: a batch can bounce between two reserves for
seconds, never in the ring when a third client looks. We spent one bit of the lease word, `has_spare`, which
rides on renewals and commits for free. `Empty` needs three readings in order: no batch or open claim
in the slots, no seat with spare pages or in recovery, and tails that have not moved since the first.
Anything less is `Busy`.

An all-or-nothing grab that finds some pages but too few is `Busy(TooFew)`, not `Empty`, since pages
*are* free.
