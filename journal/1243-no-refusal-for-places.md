# 1243. No refusal guarantees a place for every repair

**Status:** the second way [is fixed](bug-empty-shares-stopped-a-repair.md), and the first is open. This adds to [entry 891](891-a-place-for-every-slot.md).

**What remains.** A second copy needs a page, a slot and a place for its group on the new server. The leader tries every server outside the kept copy's rack. So a repair waits for a place only if each of those that has pages and slots has run out of places.
No data is lost by the wait, but a second failure meanwhile loses those pairs, and lists then say so. There are two ways to run out:

1. A large server has 49,150 places for repairs and drains, and a pool can have 131,072 groups. A lost server has at most 16,384 groups of its own. So this takes the groups of at least three full servers, which can all go to only one.
2. A small server has a place for each slot. But a share keeps its place until its group ends, even after its parts were freed. So as many living groups as it has slots must have been moved there before.

**The options that we weighed.** These are from reasoning, and none was built.

| Option | Verdict |
|---|---|
| Allow only 49,149 groups with pairs | It refuses pools of hundreds of servers, where a repair brings each a few dozen groups. Drains of single copies take the same places, and small servers gain nothing. |
| Allow only as many as the smallest server has spare places | One server of 64 MiB would hold any pool to about 4,000 such groups. |
| Allow only as many as fit outside the two largest racks | Equal servers never meet that. But two large racks, which repair nothing while one is out, would begin to refuse jobs once a small third was added. [That was tried before](731-places-for-repairs.md). |
| Give up a share that has no part | It ends the second way only. The leader must close the share against sealers, who now take that for a loss, and against its own reopening. That is a new protocol, and needs a model first. |
| Let parts name their groups | It ends both, and needs a new format of the parts. |

Every refusal would thus stop pools that can be repaired. The last option is the fix.
