# The reboot of a drained server was reported as a loss

An independent test of parcels found it. While a fully drained server was down, lists of the groups that had once used it failed. After its reboot, they were `PartlyLost` for good, although every parcel was whole.

**The cause.** Only a removal told the wardens that a share was empty.

**The fix.** The leader applies a removal's own check to each draining server: no seat is taken, and no part is left. It commits that finding with the revision of the drain.
While the map has that very drain, lists leave the server out, and its loss flags no group. Calling the drain off voids the finding before the server can lend a page.

Dropping the shares was rejected. Clients remember them, and would seal into them once the drain was called off.

**The cost.** A few READs a second for each draining server, and one entry in the log.

**A server on which a client had a seat still counted as before.** Such a client can seal a page that it already holds, and told nobody but that server. So one held page made every group of a drained server `PartlyLost` at its reboot.
Now a seal that finds its server draining tells the wardens before it returns, and seats no longer matter. The sealer reads the settings word after its claim, and the leader reads the table after that word, so one of them sees the other.
The leader's finding names the count of reports that it had seen before, so a report that overtakes it voids it. The wardens' answer shows the sealer whether the server was formatted in between.

| Option | Verdict |
|---|---|
| Close the shares, whose words each seal reads | A share that is not live tells a survey that its group has ended, and a list that it is empty. A seal between the last READ of the table and that CAS would be missed. |
| Count only the seats of members | It needs no change of the clients, but most holders are members. |
| Trust only the clients that have said that they report | It was built, with a mark in their tickets, and passed the same scenes. It was dropped, since the wire's version keeps earlier clients out. |

That costs each seal on a draining server one entry in the log, and makes it need the wardens.

**What is left.** A server that goes down between its last move and the leader's next look counts as before. Nothing that outlasts it shows whether a part was left.

**Tests.** The simulator's `moves/drained-server-reboots` and `moves/drained-server-lends-again` each catch a planted bug, and so do the scenes about drains in `suites/groups/room.rs`.
