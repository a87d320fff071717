# A merge is one commit

**Status:** adopted, in `crates/protocol/src/lease/moves.rs`. One claim remains that no design with claimed slots can avoid.

## The problem

A batch that is less than half full may not enter a deep ring, or such batches would use up the slots. So its giver took a batch, and gave both back with a second commit.
That was a take, and after a confirmed return a client must take nothing for a second. The simulator's checker excused it, on the client's own word that a merge was under way.
If the give found no room or its session broke, the client kept the ring's pages.

## The options

All but the last were compared on paper.

| Option | Verdict |
|---|---|
| Give the short batch as it is. | A server has 141,344 slots for 67 million pages. A client that confirms one page at a time fills them, and then no reclaim finds room. |
| Keep half a batch in reserve for topping up. | The first confirmed return uses that up, and the client may not refill. |
| Merge when the second is over. | Each such call would take a second, which promise 4 forbids. |
| Let others revoke the claim, or append to a FULL slot without one. | The decision must then lie in the slot's word and not in the lease word. Takers, sweeps, reclaims and the audit would all have to help finish it. |
| Empty the old slot and fill the new slots in one commit. | Chosen. |

The ledger's record names all the slots, and lists only the client's own pages. The ring's pages are in the old slot before the commit and in the new slots after it, and are never in a ledger.
A merge now takes four or six round trips, and took eight. If there is no second slot, the claim is undone and the short batch goes alone.

## What remains, and why

There are more pages than slots. So after enough small confirmed returns, with no grab and no other client, some return must change a batch that is in the ring.
A WRITE cannot be made conditional, so whoever changes a batch must first claim its slot. If that client dies in the two to four round trips before it has finished, the batch waits for
its reclaimer, like the batch of any taker that dies. The claimed batch is the oldest of a deep lane. It has pages that the same client confirmed in the last second only if the whole lane has been used since.

## The checks

The checker's excuse is gone, and so is the event on which it relied. A page that a client claims during its pause must go back to the ring without reaching a ledger.
The planted bug `merge-in-two-commits` is the old code. A script in the suite `corners` kills the merging client at each place.
