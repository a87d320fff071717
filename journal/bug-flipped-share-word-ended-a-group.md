# A flipped bit in a share's word ended a group

**Found by** an independent test of restores and damage, which flipped one bit of a running node's region.

**How it showed.** LIVE became FREE on one server. Within 10 s the wardens ended the group on all servers, under its running job, and made every other group `PartlyLost`. A flip in the group's id gave an empty list with no error.

**Cause.** The word had no check, and the leader's periodic survey took any surprise for a decision that it had forgotten.

**Fix.** The highest bit of the word's `life` is now its parity.

- While the log has all of a server's shares, a survey ignores a garbled word. The leader rewrites it from the log within 10 s, or 60 s in a wide pool.
- A list treats the share's server as silent until then. So pairs are listed from their twins, and single copies wait.
- An end takes a garbled word that is within one bit of the group's id for that group's.

Reading the code showed two more faults of this kind, and the new scenes have both. A group that was closed just after a flip left its parts to the place's next group. And a flip in an unused bit made every CAS of that word lose, since unpacking dropped the bit.

An independent test of that fix lost the group all the same, if the wardens restarted just after the flip. A new leader fences each free place, and that gave the garbled word a right parity. A fence now keeps a word garbled. The case `flipped_share_ends_a_group_at_a_restart` guards that.

**What is left.** A put that meets the garbled word may fail with `PartlyLost` until the leader has mended it. A flip that sets `is_damaged` cannot be told from another flip in a share that a repair has damaged, so that group stays `PartlyLost`. A rebuild has no log to go by, and believes the word.

**Cost.** The leader reads each server's used places once more in each check. After an upgrade, it rewrites about half of the words once.

**Tests.** The scenes `groups/flipped-share`, `groups/flipped-share-is-closed` and `groups/flipped-free-place`, with a planted bug, and the case `flipped_share_ends_a_group_of_pairs`.
