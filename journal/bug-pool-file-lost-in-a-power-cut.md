# A power cut undid a change of the pool file

**How it showed.** An independent tester of the operator's tools cut the power of an ext4 disk a second after `limit`, `server add` or `key add` had succeeded. The pool file was the old one, so the next format lacked the change.

**The cause.** The new contents were flushed to the disk, but the rename that put them in place was not.

**The fix.** The folder is flushed after the rename. If that cannot be done, the whole file system is.

**The test.** `a_pool_file_is_on_the_disk_when_its_command_ends` in [`exhaustion.rs`](../crates/cli/tests/commands/exhaustion.rs). It is skipped where no disk image can be mounted.

**The cost.** Each change of the file waits for the disk once more.
