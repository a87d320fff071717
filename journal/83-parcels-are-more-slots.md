# Parcels are more slots

**Status:** adopted in 3d616f6. [docs/parcels.md](../docs/parcels.md) describes the result.

## The problem

A client should be able to hand pages to others, so that the data outlives its writer and yet no page leaks. That needs a third
kind of holder beside the ring and the ledgers. The risk was to the proof: every new place for a page is a new case in reclaiming, resuming,
auditing and repairing. The main job also had to be no slower.

## The options

Only the last was built. The others were turned down on paper, and have no numbers.

| Option | For | Against |
|---|---|---|
| A group is a seat with a ledger, and a seal moves pages between two ledgers. | It reuses the ledger. | A ledger has one writer, and a move would need two commits. |
| A table with a new slot state, SEALED, that carries the group's tag. | The word says whose a part is. | The two state bits are used up. Finishing and undoing would depend on the group, which a ledger record would then have to carry. |
| **A table of ordinary slots, with the group's entry in the stamp.** | FULL means sealed. Reclaiming, resuming and the end of a quarantine work unchanged, once they read the longer array. | The stamp keeps 22 bits to count uses, so a reader also compares a 64-bit nonce. |

The stamp is chosen at the claim. So even a slot that is still FILLING shows its group, and that closed the hardest race. A first sketch let a seal finish after its group had
ended, and needed a periodic sweep for such parts. Now the sealer reads the group after its claim, and whoever ends the group reads the claims after that end. One of the two always sees the other. The simulator
asserts after every step that no part lies in a group that is no more.

| Question | Choice | Why |
|---|---|---|
| Where are a parcel's page ids? | In the slot's body. | No late write to a page can reach them there. |
| How large is a body? | 1,280 bytes, which hold 1 MiB of pages. | A body of the ring's 4 KiB would double the cost of a one-page parcel. Two sizes would need a fallback for when one runs out. |
| How is a large parcel named? | By a root that links to parts, in as many levels as it takes. | The reference stays at 32 bytes, which C can pass by value. A chain would cost a round trip for each MiB. |
| What if a writer dies between parts? | The parts go with the group. | Moves on two servers cannot commit together. |

## What it costs the main job

A grab and a return run no new code. The READ of the lanes' counters is one word longer, and a driver's loop checks one empty queue. The default metadata of a full-size server grows from 0.49% to 0.63%.
The unit test that held the metadata under half a percent now holds it so without the table, and holds the table under a sixth of a percent.

## A wrong guess

I expected small parcels to spread evenly over the servers. They do not, because a thread keeps to one reserve until that is empty. The first benchmark ran on four servers of 4 GiB, with 36,864 slots
each, and 100,000 one-page parcels filled the table of server 0. The benchmark now uses servers of Tidewell's size. A put does not move on to another server when a table is full, and that remains to be done.
