# Puts failed at a server that the leader lacked

**Status:** open. The attempt below was undone, and [its code](teams-and-turning-puts.patch) is kept here.

**Found by** an independent test of partitions. Each warden lacked its link to a different server. A new group's puts that chose the leader's missing server waited for their whole deadline and failed, although the other servers had room.

**Cause.** Only the leader opens a group's share of a server, and the seal waits for that. A failed seal has used up its pages, so it cannot give up early: a writer, or a caller with pages of its own, would lose its bytes.

**The attempt.** A membership's first put on a server has the share opened before it seals. If that server is still unreached after a second, the put writes its bytes elsewhere. The membership's puts then prefer other servers for 12 s. The server remains their last resort, so the pool is not called full for its sake. Batches and writers do the same.

**Cost.** One more call to the client's background thread for each membership's first put on a server, and no further verb while the leader answers within a second. Each put takes an uncontended lock twice. We did not time this.

**What it left.** A put whose deadline is under 2 s, an empty put and a seal of the caller's own pages still wait for that server. So does a membership that had the share open before the server was formatted again. Ending shares there needs another warden to act for the leader, which we did not try.

**Its tests.** `puts_turn_from_a_server_that_the_leader_lacks`. In the case `puts_fail_though_two_wardens_reach_each_server`, none of 16 puts fails now.

**Why it was undone.** An independent test found that a writer's seal which turns needs its room twice. With 60% of its limit written, the seal gave `OverLimit` and used the bytes up, where it had succeeded after 2.2 s. And after a cut of 3 s had healed, pairs were refused with 34% of the pool free, since the server stayed a last resort for 12 s.
