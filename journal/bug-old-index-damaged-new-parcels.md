# An index from before a power cut damaged new parcels

An independent test of the operator's tools found it. A power cut took two of four servers 15 s before the rest, so a repair had begun. About 15% of the pairs that a new job put after the reboots became unreadable. After a mere drain, the new group was falsely `PartlyLost`.

**The cause.** The map kept the old index until the last of its servers was formatted. The leader then gave it up, doubted every root on that shelf, and flagged every group, however young.

**The fix.** A lost index is now [rebuilt from the parts](bug-moved-parcels-went-with-their-index.md), which doubts no root and flags no group. After a power cut, the rebuilt index is empty. Both of the tester's scripts pass with that change alone, so no rule about the age of groups was added.

**The cost.** Until the last server is back or removed, lists and frees that need the old index give an error.

**Test.** The simulator's `moves/index-from-before-a-power-cut`.
