# A new group counted on a closed group's entry

**Who found it.** That was not recorded.

**How it showed.** A join raced with the close of a partly lost group, and got a new group whose lists gave `PartlyLost`. That was about one simulated race in 10,000.

**The cause.** A member of the old group had made an entry, had found its group live, and was about to link the two. The new group's creator took that empty entry for the work of a fellow creator, and named it in its record. The old member's link won, so the new record named an entry that was never its own.

**The fix.** An entry that is made for an existing group gets a label beside its name, which is a part of one of that group's tokens. Nobody else takes an empty entry whose label is that of a closed group. The close leaves its tombstones whenever the old member can still link, because the record then names an entry that the closer has not met.

**The test.** `create_beside_a_late_link` in the simulator's suite `groups` failed before the fix, with and without a lost entry.

**The cost.** The format is version 6. The label uses four bytes that were zero, and takes no further verb.

## Entries without a label

**How it showed.** The same needless error came in two more ways, since a creator's entries have no label. A reviewer found by reading that both groups could want the entry of a dead creator. And an independent tester of parcels had a near client take a far creator's first entries, and close that group. The creator then linked its last entry to the closed ones.

**The fix.** A creator first links only the entry that has been empty for longest. It links the others if that entry then lives and has its record. Otherwise it surveys again.

**The tests** are `share_a_dead_creators_entry` and `overtake_a_far_creator` in `suites/groups/outages.rs`.

**The cost.** A join that makes a new group takes two more round trips.

**Its limit.** If the other group has taken a later entry but not that first one, the needless error remains. Nothing is lost then, and a close clears it.

## An extension to a dead creator's entry

**How it showed.** The simulator found a third way to the needless error, as seed 1073 of `groups` at commit a8bd70c4. The new group was made without the server that had the dead creator's entry, and was then extended to it.

**The cause.** Only a creator checks its first link. A member that extends its group names the entry in the older records first.

**The fix.** So does the closed group's member, whose tombstones therefore name the entry. No other group takes an empty entry that such a tombstone names.

**The test** is `extend_to_a_dead_creators_entry` in `suites/groups/guards.rs`. The fix costs no verb.
