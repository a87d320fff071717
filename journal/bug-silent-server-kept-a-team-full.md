# A silent server kept a team full

**Found by** an independent test of the operator's tools. A server died under a team's job. The job closed and started again, and got `OverLimit` for as long as that server was down, while `status` showed no page in use.

**Cause.** The leader keeps a silent server's last sum for good, with the clients that have left and the groups that have ended.

**A failed attempt.** We counted a silent server's seats for one lease, and its groups while they lived. That also dropped the pages of clients that still ran.
In an independent test of that change, a node's pause of 10 s let a full team take 10,900 pages under a limit of 6,000, and keep them.

The attempt was undone, because silence does not show that a client has left. A fix must drop only the seats of clients that are known to have gone.

**Fix.** The leader remembers each holder. A group counts while it lives. A client counts until it has lost a seat on another server, and has none on any that answers.

**The same without a leader.** Only a leader changed the count, so a full team stayed full. A client that its limit holds back now asks for a leader, and counts on all servers itself if there is none. That takes about 4 s, and needs every server.

**Tests.** `groups/team-beside-a-silent-server` and `groups/team-without-a-leader`.
