# A crashed client held up every keep time

**Found by** an independent test of [an earlier fix](bug-forgotten-sleeper-lost-its-group.md), which caused it.

**How it showed.** A client with a long lease crashed, and all wardens restarted. Until that lease ended, no group expired, not even one that was made later. `doctor` said nothing.

**Cause.** The client might be a forgotten member, so the leader stopped the one clock of all groups.

**Fix.** The clock runs. The leader enters a *placeholder* as a member of each group from before the cold start, and takes it out once no such client is left. `doctor` warns of a group that only a placeholder keeps past its keep time.

| Option | Why not |
|---|---|
| A second clock, or a flag in each tick | That changes the log's format. A placeholder is an ordinary client there. |
| The sleeper itself joins those groups. | One that wakes and has no group never calls, and would stay for good. |

**Cost.** Such a client still keeps the earlier groups, since intact disks look like those that have forgotten its join. Their keep times begin when it is gone. A cold start may add two entries to the log for each 4,096 groups.

**Tests.** `groups/new-group-beside-a-sleeper` and `groups/forgotten-sleeper`, each with a planted bug.
