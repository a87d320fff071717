# `limit` believed a node that had missed a change

**How it showed.** An independent tester of the operator's tools set two limits while one server of three was down. Then only that server answered. `keelring limit` showed the old limits without a warning, and `limit --save` wrote them into the pool file. A power cycle then lost the confirmed limits.

**The cause.** A change needed a majority, but the command showed whatever one server said.

**The fix.** Showing and saving need half of the servers, which meets every majority. A node that has not caught up counts only if all servers answer.

**A second find.** After a format with an older file, `limit --restore` kept a limit that the right file had unset. At first it was made to unset such limits.
An independent tester of that fix showed that this dropped another operator's confirmed limit, since each file records only its own user's changes. It now names the limits that the pool still has from its founding and that the file lacks, and fails.

**A third find.** The same tester found that corrupt copies of the settings counted as answers, so `limit --save` erased the file's limits. They no longer count.

**The tests.** `a_node_that_has_missed_a_limit_neither_shows_nor_saves_the_old_one`, `a_restore_names_the_limits_of_another_file_and_unsets_none` and `corrupt_settings_do_not_erase_the_pool_files_limits` in [`changing.rs`](../crates/cli/tests/commands/changing.rs).

**The cost.** `keelring limit` fails while more than half of the servers are silent.
