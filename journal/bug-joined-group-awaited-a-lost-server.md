# A group that its job had left never expired after `upgrade --lost`

**Found by** an independent test of the operator's tools. The fix that lets no keep time run during an upgrade had caused it.

**How it showed.** After `keelring upgrade --lost 2`, a job joined its old group and left it. The group had a keep time of 8 s, and was still there 100 s later.

**Cause.** An imported group waits until the leader has met every server. No leave ended that wait, since after a cold start the leader itself joins and leaves every group.

**Fix.** A join by name ends the group's wait. The leader's own joins name ids, so they do not.

**Cost.** None.

**Tests.** `a_group_that_its_job_has_joined_expires_beside_a_server_that_an_upgrade_has_lost`, with a planted bug, and the case `joined_group_never_expires_after_a_lost_upgrade`.
