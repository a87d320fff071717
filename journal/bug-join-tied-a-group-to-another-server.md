# A join tied a group to another server

**Who found it.** An independent test of the operator's commands, in [the fix for forgotten keep times](bug-rebuild-forgot-a-longer-keep-time.md). 80dc559a does not have it.

**How it showed.** A member joined with a longer keep time while its group's only server was paused. Much later another server stopped, which had never had a parcel of the group. The close gave `Unreachable`.

**Cause.** The group had entered that server to store the keep time, and the empty share stayed for the group's life.

**Fix.** The leader remembers such a share as a *stopgap*. Once one of the group's own shares has the keep time, it gives the stopgap up by [the steps that free a place for a repair](bug-empty-shares-stopped-a-repair.md). From then on no join relies on that share. A stopgap that has got a part stays.

| Option | Why not |
|---|---|
| Give up every empty share of a group whose keep time has grown | A running job would lose places that it uses. |
| Store the stopgaps in the log | That needs a new table, for a change of leader within the very outage. |
| Let a close pass over the stopgap | Only its server knows that it is still empty. |

**Cost.** For each round of stopgaps, the leader reads that server's table twice.

**What is left.** The share stays if the leader changes before the group's own server is back, or if the pool has level 13.

**Tests.** The scene `groups/stopgap-leaves`, with the planted bug `stopgap-stays`, and the guard `join_ties_a_group_to_unused_servers`. The scene also loses the wardens' logs around the moment at which the stopgap goes. No test has a second, longer join at that moment.
