# `status` said that no copy was lacking, and one rack's loss took pairs

**Found by** an independent test of the operator's tools. Racks were declared in a pool that had pairs, and the second rack was full. `lacking_a_copy` was 0, and the loss of the first rack took 124 of 300 pairs.
An independent check of clients' histories had the same zero for pairs whose index lay [only beside their other copy](bug-round-used-up-its-index-room.md).

**Cause.** The count had only the jobs of repairs. Without any, the log alone gave a zero, and that ignored a late rack. By reading, a survey for a drain also replaced the count with what it had seen of one server.

**Fix.** [One count](../crates/control/src/leader/mover/count.rs) has each pair that would not outlive a rack: it lacks a copy, has both in one rack, or has a moved copy to which only an index in one other rack leads. An older index counts for the parts that it has.

A zero needs both a survey by this leader that has judged every part of the group, and a log and servers that show no trouble since. After a round, only the next survey can give a zero. The same count sets the pace of the surveys. `doctor` says whether the leader is counting, waits for certain servers, or waits for room.

A thin index does not keep a group from counting as mended. It can be rebuilt, so it loses nothing, and must not make a later loss `PartlyLost`.

**Cost.** For about a second after each change of leader, groups with pairs show as uncounted. The script's count is now 124.

**What is left.** A damaged copy counts only once the scrub has found its body damaged. A damaged page is replaced, and is not counted meanwhile.

**Tests.** `repairs/shared-rack-is-counted` and `repairs/thin-index-is-counted` fail on 80dc559a, and catch three planted bugs. `doctor_says_what_a_pair_in_one_rack_waits_for` runs the commands.
