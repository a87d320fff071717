# Intact groups became `PartlyLost` after an addition, or beside emptied servers

**Found by** an independent test of parcels. In both cases all 200 parcels could be read.

1. One rack of two died, and a server was added with `--rack`. Lists gave `Busy` from then on, and the removal of the dead servers flagged the group.
2. Two drained servers were switched off. No repair then counted as ended, so a second loss, long after the first, flagged the group.

**Causes.** Any member that got a rack put every pair in doubt, and the doubt made any two servers possible twins. And the test for the end of a repair took emptied servers for ones that may hide a pair.

**Fix.**

- Pairs are doubted only if two numbers come together in one rack. Those must both be earlier members, or both have had parts of the group. A new server has no part, and no client knows it without its rack.
- Emptied servers hide no pair.
- We found a third case by reading, and a scene confirmed it. One dead server of a rack is removed, and a server of another rack gets its number. The log knew the lost rack only by that number, so the second dead server passed for a second rack. Another number of the lost rack now stands in.

| Option | Verdict |
|---|---|
| Doubt only the groups that have shares on both servers | A sealer that has yet to hear of the rack may open the second share afterwards, and reads the map only from its roots' servers. |
| Mark an emptied server as covered in the log | A leader of an earlier release would not undo that when a late seal refills the server, and would miss a loss. |
| Keep the name of each lost rack, and the doubted racks | Exact, but it changes the log's bytes. |

**Cost.** None.

**What was left.** If `server rack` put two earlier members into one rack during another rack's outage, the two dead servers still counted as possible twins. That needed [another fix](bug-one-change-of-racks-doubted-all.md).

**Tests.** `repairs/new-rack-in-an-outage` and `repairs/beside-emptied-servers` fail on 80dc559a, and catch three planted bugs. `repairs/second-rack-after-a-new-one` checks that a real second loss is still reported.
