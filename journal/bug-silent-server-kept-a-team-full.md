# A silent server kept a team full

**Found by** an independent test of the operator's tools. A server died under a team's job. The job closed and started again, and got `OverLimit` for as long as that server was down, while `status` showed no page in use.

**Cause.** The leader kept a silent server's last sum for good, with the clients that had left and the groups that had ended.

**Fix.** It keeps seats and groups apart. A silent server's seats count for one lease, and its groups while they live.

**Cost.** A running client's pages on a silent server no longer count. The team can replace them, and is then over its limit when that server returns, until it gives pages back.

**Test.** `a_silent_server_does_not_keep_a_team_full`, with the planted bug `silent-seats-count-for-ever`.
