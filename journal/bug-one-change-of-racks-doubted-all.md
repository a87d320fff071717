# One change of racks put every rack in doubt

**Who found it.** It was left over from [an independent test of parcels](bug-intact-groups-became-partly-lost.md).

**How it showed.** A rack of two servers died, and `keelring server rack` put two other servers into one rack. The removal of the dead servers made an intact group `PartlyLost`.

**Cause.** A group has one flag for pairs that may share a rack. With that flag, any two lost servers counted as possible twins.

**Fix.** From level 14, the log has a table of the servers whose racks have changed since no group had the flag. Two lost servers of one rack count as twins only if either is in it. When no group had the flag, every pair lay in two racks, so two servers that have stayed in one rack since share none.

An empty table doubts everything, as before. That covers flags from an earlier level. A sealer that reports a pair in one rack may have missed an earlier change, so its report empties the table.

| Option | Why not |
|---|---|
| The doubted racks in each group's row | That changes the bytes of every group. |
| Keep the table only in the leader's memory | An outage is a likely time for a change of leader. |

**Cost.** A row for each such server, and a pass over the groups at each change of racks.

**What is left.** Until the dead servers are removed, the group's lists wait for them, since clients and the mover still go by the flag alone. The false report remains if [any job's put of a pair](bug-other-jobs-puts-doubt-every-rack.md) races with the change, or while some group's flag has stayed from the dead rack's own declaration.

**Tests.** `repairs/racks-unite-in-an-outage` and `repairs/twins-unite-in-an-outage`, with a planted bug each, and the guard `change_of_racks_in_an_outage_reports_a_loss`. The open case `other_jobs_puts_turn_a_rack_outage_into_a_loss` has the race.
