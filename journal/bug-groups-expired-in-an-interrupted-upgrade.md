# Groups expired while an interrupted upgrade waited

**Who found it.** An independent test of the operator's commands.

**How it showed.** A node crashed late in `keelring upgrade`, and the command failed. A minute later it was run again, and succeeded. A job that started at once found its group empty, with no error.

**The cause.** The wardens get the groups before the servers are published. The grace of 30 s began with that import, and ran as soon as half of the servers answered.

**The fix.** An imported group's keep time does not begin until the leader has met every formatted server that is still in the pool. It then begins 30 s later. The log already records which servers a leader has met. The group is stored as left by a change that no tick has seen, so the log has no new bytes, and a cold start leaves the group waiting.

| Option | Verdict |
|---|---|
| Stop the wardens' whole clock. | After `--lost N`, the jobs run beside a server that nobody has met. None of their groups would expire. |
| Stop it until the first client joins. | One early client would start the keep times of all other jobs. |
| Let the import name the servers that it converts. | That changes the wire. |

**The cost.** After `--lost N` in a pool of format 11 or 12, a group from before the upgrade that no client joins stays until that server is formatted or removed. The leader commits two ticks a second while any group waits. A group that a client joins and leaves expires as usual, even during an unfinished upgrade.

**The tests** are `no_keep_time_runs_until_an_upgrade_has_reached_every_server`, which includes a cold start and catches `keep-times-run-in-an-upgrade`, and `a_server_that_is_given_up_holds_no_keep_time_after_an_upgrade`.

**What a test of the fix found.** If all wardens restarted before the second run, a group that was promised 40 s was empty after 20 s. After a cold start the leader joins every group until it has scanned all servers, and its leaving began the keep times. A leave now keeps a later beginning. The test is `a_member_that_comes_and_goes_cuts_no_grace_of_an_upgrade_short`.
