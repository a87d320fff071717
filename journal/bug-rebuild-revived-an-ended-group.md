# A rebuild revived an ended group, and then ended it under its next job

**Found by** an independent test of restores and damage.

**How it showed.** A group expired while one server was paused, and the wardens lost their logs. After `recover` the group lived again, and the next job of that name joined it. Ten seconds later the wardens ended it, and made every other group `PartlyLost`.

**Cause.** The other servers' free places still named the group, which proves its end. But a survey ignored a free place whose group was not on record yet. So the result depended on the order of the surveys, and the next periodic survey found the proof.

**Fix.** During a rebuild, the log keeps the id of each free place among the remnants of ended groups, and drops no remnant. A later survey that finds a live share of such a group ends it. The last survey drops them all. The table and its rows are those of level 13.

| Option | Why not |
|---|---|
| The leader keeps the ids in its memory | The next leader lacks them, and a silent server would then hold up the rebuild a second time. |
| Survey every server twice | That needs a new state in the log, for the second round. |
| List the ids as outdated groups | Those go into the map, which has room for 1,024. |

**What is left.** If every other place of the group has been used again, nothing shows its end. It then lives on as `PartlyLost`, and is not ended under a job. A rebuild notes at most 131,072 ids.

**Cost.** One row for each such id, until the rebuild ends.

**Tests.** The scene `groups/expiry-outlasts-a-rebuild`, with a planted bug, and the case `recovered_group_ends_under_its_new_job`.
