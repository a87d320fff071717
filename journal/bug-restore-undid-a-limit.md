# `limit --restore` undid a limit that was set beside it

**Who found it.** It was a suspicion from reading the command's code, which the test then confirmed.

**How it showed.** The pool file had a limit of 100. `limit 50` and `limit --restore` ran at the same time, and both succeeded. The pool then had 100, and the file 50. In either order, one command after the other leaves 50.

**The cause.** A change goes first to the pool and then to the file. The restore read the file in between, and wrote the old value over the change.

**The fix.** It is in [`limit.rs`](../crates/cli/src/limit.rs). The restore follows the file until that has stayed the same for a whole pass, so it repeats a change that was recorded meanwhile.
If the restore finishes first, the change finds the file's former value in the pool, and fails with the advice to run it again. It does not repeat itself, because another operator may have put that value back on purpose.

**The test.** `a_restore_undoes_no_limit_that_is_confirmed_beside_it` in [`changing.rs`](../crates/cli/tests/commands/changing.rs) fails without the fix.

**The cost.** `limit --restore` now writes the pool file again if it may, as the other changes do. If it is killed beside another change, it must be run again.
A restore with another copy of the file sets that copy's values, as its help says.
