# Many deaths in a row make pages late

**Who found it.** That was not recorded. These bugs were listed as limits until a review compared those limits with the promises. None loses a page.

## Givers that died in mid-commit filled the ring

**How it showed.** Three clients a second died as they committed a return, beside a ring for 1,024 pages. A healthy client's return then waited for up to 30 s.

**The cause.** A dead giver's slots stayed FILLING for a quarantine, in case its WRITEs still landed. Until the reclaim that does no harm, since the ring has room for the pages that those slots were for. But the reclaimer gives those pages through other slots.

**The fix.** With the keep-alive, a client's session has ended before its seat is reclaimed. Its pages and its spare segments are reused at once for that reason, and now its slots can be too.
Only a READ of every slot word finds them. So the reclaimer first samples 64 slots, and goes on only if an eighth of those are FILLING.

**The tests.** Seeds 126 and 127 of the suite `leases` run `givers_die_in_mid_commit` and `givers_die_together`, with the planted bug `dead-givers-choke-the-ring`.

**The cost.** A reclaim takes one more round trip if the seats in use could claim a quarter of the ring. If the sample is that bad, it takes three more, and reads 8 bytes for each slot.

## What is still open

**Slots that a WRITE may still hit.** Without the keep-alive, nothing ends a dead giver's WRITEs, and a slot that was reused too soon would lose another client's batch. A reclaimer's session also outlives its short lease.
Such slots must stay out of use, so enough deaths fill any ring. The test is `dead-givers-block-the-ring`.

**Reclaimers that die.** A reclaimer holds a dead client's seat under a short lease of its own, and the next one must wait for that to end. So each death costs up to a second, and the 5 s allow for two.
A shorter lease would only move that number, and would take the seat from slow reclaimers. Only reclaimers that work on one seat side by side would remove the limit. They would have to share the ledger and its commit point, and we have not tried that. The test is `many-reclaimers-die-in-a-row`.
