# A repair never ended in a full pool

An independent check of clients' histories found it. A server of a full pool rebooted, and then had 20,000 free pages. No copy was restored there, and the next reboot lost pairs.

**Causes.**

1. A shelf whose index lies in two racks must get its next index in two racks, even in a repair. The other servers lack the one page for it, so each round throws its copies away.
2. A drain that waits for such room takes the repairs of its round with it.

**A failed attempt.** We let a repair's index need only one rack, and guessed that the old index's pages would make room for more copies. An independent test of that change showed otherwise.
The repair replaced indexes of three racks by ones on the rebooted server alone. They stayed there, since `tidy_shelves` rewrites all due shelves or none, and `status` showed nothing lacking.
When the same server failed again, about 27 of 60 pairs could not be read, and they were lost if the warden restarted too.

The attempt was undone, because it lost pairs to the failures of one server, where the old bug needs two. A fix must keep the old index readable until the new one lies in two racks, or set pages aside for indexes.

The attempt also tried a round's repairs again alone, for the second cause. That went too, since a scene for it by itself passed without it.

**The fix.** A repair's index needs one rack, and the other racks keep their copies of the older index. A reader that cannot have the latest index uses those, and believes only what it finds.
[A lost index is rebuilt](bug-moved-parcels-went-with-their-index.md), so a thin one loses nothing, and no longer keeps a group from counting as mended. Each shelf of a round now succeeds alone, and repairs are tried again without a drain's guests.
We set no pages aside, because a full pool of format 11 would have none.

**The cost.** While the one server with the latest index is silent and no other has room, frees and lists of those shelves give `Busy`.

**The test.** `moves/repair-in-a-full-pool` has the repair, and then the second failure of the same server.
