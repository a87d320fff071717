# Two commands destroyed a server that they knew by another address

**How it showed.** An independent tester of the operator's tools put a spare node in a healthy server's place in the pool file, and ran `format --server 2`. That replaced the server, and its pages and parcels were lost.
The tester also called a drain off with `server add --force`, spelled the address in another way, and paused the node meanwhile. The command formatted that member as a new server.

**The cause.** Both commands knew a member only by the address that they were given.

**The fix.** If the pool file's address leads to a region that is not the server's, a format also asks the address under which the server has joined. It refuses if the server is running there.
An addition refuses a region that has a member's latest format. `--force` overrides neither.
A server that is silent at its first address may only be paused. The format then needs `--force`, unless the route leads to the machine and the region's path of the server's latest format.

**The tests.** `a_spare_node_in_an_edited_file_does_not_replace_a_running_server`, `a_spare_node_in_an_edited_file_replaces_a_silent_server_only_by_force` and `a_forced_addition_does_not_format_a_member_under_another_name` in [`changing.rs`](../crates/cli/tests/commands/changing.rs).

**The cost.** A format through another route can wait for an address that is silent.
