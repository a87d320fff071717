# Two commands that were killed could not be run again

**How it showed.** An independent tester of the operator's tools killed `group end` and `audit --repair` while no warden and no client ran. The next `group end` hung, or said that pages were back which were not. Every later repair was refused.

**The cause.** Both commands take a seat, and nobody reclaimed the dead command's.

**The fix.** As `evict` does, they run a warden of their own. `group end` does so if the group is ending already, and a repair if it finds a seat that is no client's. They wait until such seats are gone.

**The tests.** `a_killed_repair_can_be_run_again_without_a_warden` and `a_killed_end_of_a_group_can_be_run_again_without_a_warden` in [`changing.rs`](../crates/cli/tests/commands/changing.rs).

**The cost.** A repair that meets a running one now waits for it, for up to a minute beyond the lease, before it refuses.
