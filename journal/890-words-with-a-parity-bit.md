# Words with a parity bit

**The problem.** Format 12 had no spare bit in its slot and lease words, so [eight guards](750-a-flipped-bit-gives-no-page-twice.md) stood in for a parity check.
One of them added a CAS to every take, and narrow cases stayed open. The scene `flips/lookalikes` gave a page two holders in three of those, with the guards in place:
a written give whose word became TAKING, a take that could not commit for lack of ledger space, and a resumed seat that became FENCED.

**The decision.** Each slot, lease and owner word has an even number of ones. No CAS expects a *garbled* word, so it stays until `audit --repair`.

| A garbled | reads as | The repair |
|---|---|---|
| slot word | a take by a seat that no server has. Reads, lists and frees of its part give `Corrupt`. | It restores a sealed part whose checksum confirms a word one bit away, and whose pages are nowhere else. Other slots are emptied. |
| lease word | a corrupt seat, which nobody joins, reclaims or takes for closed | It waits for 4 s, since the client may be running, and then frees the pages. |
| owner word | no seat's | It frees the segment. |

The defacing of batches and of parts in the table is gone, and so are the rule for pointers, the next stamp of a withdrawn give, and all waits for a seat that may have been flipped.
Parts that lie in pages are still defaced, which guards against late CASes.

**Where the bits came from.** A stamp keeps its 32 bits, because references have them. The slot word needed one bit for the parity and [two for places](891-a-place-for-every-slot.md).

- The state takes one bit where it took two. The seat is stored plus one, and zero means that there is no claim. So a server has at most 16,383 seats.
- The generation has 14 bits where it had 16. It is never ordered. A holder distrusts its words once its seat's sequence number has risen by half a lap, which is now 8,192.
  A joiner skips up to 127 generations, which is as many choices as the rule for even tags had left. So a lap takes about 250 joins, where it took 500.
  As before, only a verb that is late by exactly one lap is a danger, and the keep-alive rules that out.

| Option | Verdict |
|---|---|
| Correct the flip in place | That needs seven bits in a claim, and each CAS would have to expect 65 words. |
| Let a holder mend its own lease word | It would save that client's pages, but is a further mechanism for a fault that ECC memory already excludes. |
| Take the bits from the stamp | Old references have all 32. |

**The price.** A flip in a lease word now always keeps that client's pages until a repair, where the wardens used to reclaim some such seats.
A garbled slot in the ring makes an exhausted server answer `Busy`, and not `Empty`. The saving is one CAS for each take, by count. It was not timed.

**Tests.** The scenes `flips/*` flip each of 64 bits in 45 situations, and `commands/flipped_bits.rs` has the parcel table.
The first scene of a flip during a resume passed without its guard, because the take was committed before the session broke. It now uses a take that cannot commit.
