# A new group counted on a closed group's entry

**How it showed.** A join raced with the close of a partly lost group, and got a new group whose lists gave `PartlyLost`. That was about one simulated race in 10,000.

**The cause.** A member of the old group had made an entry, had found its group live, and was about to link the two. The new group's creator took that empty entry for the work of a fellow creator, and named it in its record. The old member's link won, so the new record named an entry that was never its own.

**The fix.** An entry that is made for an existing group gets a label beside its name, which is a part of one of that group's tokens. Nobody else takes an empty entry whose label is that of a closed group. The close leaves its tombstones whenever the old member can still link, because the record then names an entry that the closer has not met.

**The test.** `create_beside_a_late_link` in the simulator's suite `groups` failed before the fix, with and without a lost entry.

**The cost.** The format is version 6. The label uses four bytes that were zero, and takes no further verb.

## The entry of a dead creator

An empty entry that a dead creator left has no label, so both groups could still want that one. A reviewer found that by reading, and `share_a_dead_creators_entry` in `suites/groups/outages.rs` confirmed it.

A creator that sees a closed group of its name now links the entries that it has taken over first. It names them elsewhere only once its next survey has shown that they are its own. That costs such a join one more survey. If it takes two such entries over, and the closed group wins only one of them, the needless error remains. Nothing is lost then.
