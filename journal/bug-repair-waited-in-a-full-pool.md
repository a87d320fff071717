# A repair never ended in a full pool

**This bug is open again.**

An independent check of clients' histories found it. A server of a full pool rebooted, and then had 20,000 free pages. No copy was restored there, and the next reboot lost pairs.

**Causes.**

1. A shelf whose index lies in two racks must get its next index in two racks, even in a repair. The other servers lack the one page for it, so each round throws its copies away.
2. A drain that waits for such room takes the repairs of its round with it.

**A failed attempt.** We let a repair's index need only one rack, and guessed that the old index's pages would make room for more copies. An independent test of that change showed otherwise.
The repair replaced indexes of three racks by ones on the rebooted server alone. They stayed there, since `tidy_shelves` rewrites all due shelves or none, and `status` showed nothing lacking.
When the same server failed again, about 27 of 60 pairs could not be read, and they were lost if the warden restarted too.

The attempt was undone, because it lost pairs to the failures of one server, where the old bug needs two. A fix must keep the old index readable until the new one lies in two racks, or set pages aside for indexes.

The attempt also tried a round's repairs again alone, for the second cause. That went too, since a scene for it by itself passed without it.
