# A flipped bit in a seat's counters passed for a restore

**Found by** an independent test of restores and damage, which flipped one bit of a running node's region.

**How it showed.** Within a second everybody refused the server, whose "memory went back in time". All its single parcels were lost.

**Cause.** One lower sequence number or write serial was taken for proof of a restore. So was a changed holder word at a resume, which the finder had not tried.

**Fix.** A word that is one bit away from the expected value is no such proof.

- Write serials are scrambled and holder words are random, so no other value is that near. The client carries on.
- A sequence number is a plain count, so an older one can be one bit away. But each list that raises it also tries a CAS of the lease word. If that word is current, the client gives up only its lease.

**Cost.** None on the path of a renewal that wins.

**Tests.** The scenes `groups/flipped-sequence`, `groups/flipped-serial` and `groups/flipped-holder`, with planted bugs, and the case `flipped_counter_costs_the_whole_server`.
