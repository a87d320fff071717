# The reboot of a drained server was reported as a loss

An independent test of parcels found it. While a fully drained server was down, lists of the groups that had once used it failed. After its reboot, they were `PartlyLost` for good, although every parcel was whole.

**The cause.** Only a removal told the wardens that a share was empty.

**The fix.** The leader applies a removal's own check to each draining server: no seat is taken, and no part is left. It commits that finding with the revision of the drain.
While the map has that very drain, lists leave the server out, and its loss flags no group. Calling the drain off voids the finding before the server can lend a page.

Dropping the shares was rejected. Clients remember them, and would seal into them once the drain was called off.

**The cost.** A few READs a second for each draining server, and one entry in the log.

**What is left.** A server that goes down before the leader has looked, or while a client still has a seat there, counts as before. The wardens cannot do better there. A client with a seat can seal a page that it already holds, and tells nobody but that server. After the reboot, the run with that seal and the run without it have left the same bytes. The first must be flagged, so both are.

**Tests.** The simulator's `moves/drained-server-reboots` and `moves/drained-server-lends-again` each catch a planted bug.
