# A change that only one server had stored was confirmed

**How it showed.** [An independent reviewer](runs/later-review-of-commands.md) set a limit in a pool of two while one server was paused. The command succeeded, the other server lost its memory, and the limit was gone. A drain or an eviction could be lost like that in a pool of any size.

**The cause.** These changes must take effect on one server, or two dead machines of three could never be removed. The commands did not tell being in force from being saved.

**The fix.** If the pool has several servers and only one has stored the change, the call gives `Invalid::NotSaved`. The change is in force all the same. The command does the rest of its work, says so, and exits with 1. So `remove --force` can follow such a drain.

**The test.** `a_change_that_only_one_server_has_stored_is_not_confirmed` in [`changing.rs`](../crates/cli/tests/commands/changing.rs). Six older tests expected success from such a command. Five now demand this error, and go on as before. The sixth, which is about what `evict` says beside a silent server, now has three servers.

**The cost.** A script that drains the dead server of a pool of two must go on after that exit code.

## What is still open

`keelring limit --unset` says that its change is not saved, but exits with 0. An acceptance script of Keelring's user lifts a limit while one of two servers is down, and demands that exit code. The library's call does give the error. The exception is one line in `crates/cli/src/limit.rs`.
