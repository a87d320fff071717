# 742. Only a count renews a team's room

**Status:** adopted, in [`team.rs`](../crates/protocol/src/client/parcels/team.rs) and [`team_count.rs`](../crates/protocol/src/client/parcels/team_count.rs).

## Time passed for a count

A client could seal its team's room anew every two seconds, because an unchanged count usually means that others have freed as much. Without a leader, [it sealed 41 MiB under a limit of 4](bug-team-passes-its-limit-without-a-leader.md).

| Option | Verdict |
|---|---|
| Wait for a changed count | On paper. A producer whose consumer keeps up never sees one. |
| Refuse the seal if the nearby servers show a full team | [A refusal uses a writer's bytes up](bug-short-deadline-outran-a-teams-limit.md), so it is kept for the deadline. |
| Count on all servers each time | On paper. In a large pool, each producer would read every seat every two seconds. |
| **Ask whether the map is current, and count only if not** | Chosen. The map is current if a leader answers, and the client's own servers show no more than it has counted. |

## One silent server stopped the count

A client's own count needed every server. Without one, the old count stood, and a team that held nothing was told that it was at its limit.

| Option | Verdict |
|---|---|
| Leave a silent server out | [Tried by the leader](bug-silent-server-kept-a-team-full.md), where a team then passed its limit. |
| Give up, and say `Unreachable` | True, but a team stays stopped by a server on which it never had a page. |
| **Let a silent server keep what nothing else explains** | Chosen. That is its last count. If it has none, it is the map's count, less what the others show and what the client has returned since. |

A refusal that depends on those pages is `Unreachable`, and names the servers. The team can still gain what its clients took between the leader's last count and their own first, which is the usual lag.

The first version served the empty team in only 6 of 12 runs. The leader published no new count while a team had no room, so a first count that included a large reserve stayed in the map, and that excess passed for pages on the silent server.
We guessed that at once, and dropped the guess because `status` showed the right sum. The leader now also publishes a count over the limit that has changed by an eighth.
The opposite error showed in 7 of 16 runs of the new test, where a full team got a page. A reserve that was filled after the leader's count had passed for counted pages that were returned. Now only pages that workers held both before and after that count are taken off, and 32 of 32 runs pass.

## A pattern matched the groups, and not their clients

A team counts the groups that its clients have made. Spark's groups began with `spark-`, but its clients were called `java`, so `--client 'spark-*' --together` bound nothing. Dask had the same mistake.
Letting a team also count groups by their own names would not do, since only a client of the team enforces the limit. So the clients are now named like their groups. Spark's also carry the application's name, which lets an operator name one team's jobs.
