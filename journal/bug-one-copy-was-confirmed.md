# A change that only one server had stored was confirmed

**How it showed.** [An independent reviewer](runs/later-review-of-commands.md) set a limit in a pool of two while one server was paused. The command succeeded, the other server lost its memory, and the limit was gone. A drain or an eviction could be lost like that in a pool of any size.

**The cause.** These changes must take effect on one server, or two dead machines of three could never be removed. The commands did not tell being in force from being saved.

**The fix.** If the pool has several servers and only one has stored the change, the call gives `Invalid::NotSaved`. The change is in force all the same. The command does the rest of its work, says so, and exits with 1. So `remove --force` can follow such a drain.

**The test.** `a_change_that_only_one_server_has_stored_is_not_confirmed` in [`changing.rs`](../crates/cli/tests/commands/changing.rs). Six older tests expected success from such a command. Five now demand this error, and go on as before. The sixth, which is about what `evict` says beside a silent server, now has three servers.

**The cost.** A script that drains the dead server of a pool of two must go on after that exit code.

## The exit code of `limit --unset`

For a while, `keelring limit --unset` said that its change was not saved, but exited with 0. An acceptance script of Keelring's user lifts a limit while one of two servers is down, and expects that exit code.
A script takes 0 for a confirmation, and the limit came back if the one server then lost its memory. So the command now exits with 1.

No fix can give both. The change is in one server's memory only. The pool file and a warden's memory have it too, but both may be on that server's machine, and the other server may come back without either.

`an_unset_on_one_server_is_not_confirmed_and_yet_outlasts_the_outage` in `changing.rs` has that script's steps and demands, except that it expects the error.
