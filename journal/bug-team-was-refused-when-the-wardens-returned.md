# A team was refused when the wardens returned

**Status:** open. The attempt below was undone, and [its code](teams-and-turning-puts.patch) is kept here.

**Found by** an independent check of clients' histories. A full team freed its parcels while the warden was away. When that was back, the team got `OverLimit` for about 2 s.

**Cause.** The case blamed the leader alone, but three parts trusted the count from before the outage.

- A client counted for itself only after it had been refused.
- It dropped its own count as soon as any leader answered, which is over a second before a new leader has counted.
- The new leader began its account of grants with the old count, and refused wishes by that.

**The attempt.** A client whose team has at most an eighth of its room left asks for a leader every 2 s, and counts for itself if there is none. It keeps its own count while that contradicts the map's. A leader that has not counted yet refuses no wish. Its reply is then empty, which clients of every release take for silence.

**Cost.** Each client of a nearly full team makes one call to the leader every 2 s, and fewer in a large pool. Without a leader, those clients count all servers even while they are idle.

**What it left.** A client's first count takes up to 4 s. So it can still be refused by an old count if it is new, or if that count has left its team more than an eighth of the room and the grab is larger. Answering `Contention` until a fresh count exists would close that. We did not try it, since a full team's grabs with short deadlines would then seldom say `OverLimit`.

**Its tests.** `groups/team-at-the-wardens-return`, and the case `team_is_refused_when_the_wardens_return`.

**Why it was undone.** An independent test found that clients of 80dc559a take the empty reply for a pool without a leader, and drop their ceilings. After the leader's restart they held 4.4 to 4.75 times their limit, against 1.00. A next attempt must give that reply only on a connection of level 14. The rest of this fix shared its code with [the one for teammates](bug-teammates-each-took-the-room-without-a-leader.md).
