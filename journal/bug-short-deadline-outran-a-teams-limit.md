# A short deadline outran a team's limit

**Found by** an independent test of the operator's tools. One thread with a deadline of 90 ms sealed 125,184 pages under a limit of 5,000.

**Cause.** A seal that waits for the team's next count goes ahead once its deadline is a tick away (`Allowance::seal`).

**A failed attempt.** We refused such a seal with `OverLimit`. But the client's sum of its last two seconds does not see other clients' frees, so it proves nothing.
In an independent test of that change, a consumer freed each parcel before the producer sealed the next. With a timeout of 1 s, the team was refused at 256 of its 10,000 pages, and the writer's bytes were used up.

The attempt was undone, because it refused plain use. A refusal needs a fresh count.

**Fix.** Before it goes ahead, such a seal reads the counts of the team's groups on the servers that it uses. It gives `OverLimit` only if those and its own pages pass the limit. That costs it two round trips.

**Test.** `groups/team-in-a-hurry`.
