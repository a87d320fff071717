# A team was refused when the wardens returned

**Found by** an independent check of clients' histories. A full team freed its parcels while the warden was away. When that was back, the team got `OverLimit` for about 2 s.

**Cause.** The case blamed the leader alone, but three parts trusted the count from before the outage.

- A client counted for itself only after it had been refused.
- It dropped its own count as soon as any leader answered, which is over a second before a new leader has counted.
- The new leader began its account of grants with the old count, and refused wishes by that.

**Fix.** A client whose team has at most an eighth of its room left asks for a leader every 2 s, and counts for itself if there is none. It keeps its own count while that contradicts the map's. A leader that has not counted yet refuses no wish. Its reply is then empty, which clients of every release take for silence.

**Cost.** Each client of a nearly full team makes one call to the leader every 2 s, and fewer in a large pool. Without a leader, those clients count all servers even while they are idle.

**What is left.** A client's first count takes up to 4 s. So it can still be refused by an old count if it is new, or if that count has left its team more than an eighth of the room and the grab is larger. Answering `Contention` until a fresh count exists would close that. We did not try it, since a full team's grabs with short deadlines would then seldom say `OverLimit`.

**Tests.** `groups/team-at-the-wardens-return`, and the case `team_is_refused_when_the_wardens_return`.
