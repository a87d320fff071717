# A key was retired while a client that needed it was away

**How it showed.** An independent tester of the operator's tools left one client with only the old key, and cut its link for 1.6 s during `key retire`. The command succeeded, and the client was then locked out and lost its pages.

**The cause.** The command asked the nodes, which know only their open sessions.

**The fix.** The command reads the seats, and asks the node until each of those clients has left or has been in an answer. A client was in an answer if it renews its lease afterwards, in the session that it had before.

**The test.** `a_key_is_not_retired_while_a_client_that_has_a_lease_is_away` in [`changing.rs`](../crates/cli/tests/commands/changing.rs).

**The cost.** The check takes 0.6 s longer, or about 6 s if a client is away. A dead client holds a retirement up until its lease has been ended, which needs a warden or another client.

**What no command can see.** A client with no session and no seat leaves the same traces whether it is paused or has exited. `key status` must pass after an exit, so it passes in both cases.
