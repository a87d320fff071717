# `group end` also ended the job's next group

**How it showed.** An independent tester of the operator's tools ran `keelring group end` 20 ms away from one of three servers. The job began a new group as soon as the near servers had ended its old one. In four tries of five, the command then destroyed the new group and its parcels too.

**The cause.** The command looked the name up afresh on each server, when it got there.

**The fix.** The command ends only the entries that it has shown, each named by its region's format and its generation. A server that did not answer that first look is left alone, and the command fails.

**The test.** `ending_a_group_from_afar_spares_the_next_run` in [`changing.rs`](../crates/cli/tests/commands/changing.rs).

**The cost.** A server that comes back while the command waits for its confirmation needs a second run, unless a member or a watcher finishes the close there.
