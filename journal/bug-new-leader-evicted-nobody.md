# A new leader evicted nobody beside a silent server

**Found** as the known cost of [an earlier fix](bug-forgotten-eviction-missed-a-server.md).

**How it showed.** After 1,024 evictions, one server stopped and the leader changed. `keelring evict` was refused, although every server had carried out all of them.

**Cause.** Only the leader's memory said which servers were fenced.

**Fix.** From level 14 on, the log names the last eviction for which all members were fenced. While the map still has that one, the oldest may give way. One row is enough, where the earlier entry had thought of one for each server.

**Cost.** One more entry in the log after each eviction, which waits for no marks. A pool of level 13 keeps the old refusal until it is raised.

**Tests.** The scene `operators/next-leader-evicts`, with a planted bug, and the case `new_leader_evicts_nobody_beside_a_silent_server`.
