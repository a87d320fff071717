# A silent server kept a team full

**This bug is open again.**

**Found by** an independent test of the operator's tools. A server died under a team's job. The job closed and started again, and got `OverLimit` for as long as that server was down, while `status` showed no page in use.

**Cause.** The leader keeps a silent server's last sum for good, with the clients that have left and the groups that have ended.

**A failed attempt.** We counted a silent server's seats for one lease, and its groups while they lived. That also dropped the pages of clients that still ran.
In an independent test of that change, a node's pause of 10 s let a full team take 10,900 pages under a limit of 6,000, and keep them.

The attempt was undone, because silence does not show that a client has left. A fix must drop only the seats of clients that are known to have gone.
