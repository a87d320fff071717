# A full pool freed nothing after its index was lost

**Found by** an independent test of the new format. A [repair in a full pool](bug-repair-waited-in-a-full-pool.md) left its index on one server, which was later removed. Frees stayed `Busy`, so the pool stayed full.

**Cause.** Frees and lists need the latest index. The leader had it in memory, but had no page for it.

**Fix.** The servers that had no room for that index got no guests either. So the leader [checks](../crates/control/src/leader/mover/fallback.rs) that the older index, or none, leads to every guest that is left, and that no stray remains.
It then sets the shelf's buckets to zero, and clients skip the lost index. A lost copy stays in the map, so that a later leader still rebuilds the entries which say that a twin is lost. The map has no new field.

**What is left.** If a guest outlives every index that names it, while no server has one free page, its shelf still waits for a page.

**Tests.** `moves/lost-index-in-a-full-pool` and `moves/guest-outlives-its-index-in-a-full-pool`, each with a planted bug.
