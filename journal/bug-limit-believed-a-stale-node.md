# `limit` believed a node that had missed a change

**How it showed.** An independent tester of the operator's tools set two limits while one server of three was down. Then only that server answered. `keelring limit` showed the old limits without a warning, and `limit --save` wrote them into the pool file. A power cycle then lost the confirmed limits.

**The cause.** A change needed a majority, but the command showed whatever one server said.

**The fix.** Showing and saving need half of the servers, which meets every majority. A node that has not caught up counts only if all servers answer.

**A second find.** After a format with an older file, `limit --restore` kept a limit that the right file had unset. It now unsets the limits that the pool still has from its founding, and that the file lacks. It keeps those that were set since.

**The tests.** `a_node_that_has_missed_a_limit_neither_shows_nor_saves_the_old_one` and `a_restore_unsets_the_limits_of_an_older_file_but_no_later_one` in [`changing.rs`](../crates/cli/tests/commands/changing.rs).

**The cost.** `keelring limit` fails while more than half of the servers are silent.
