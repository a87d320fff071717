# The operators' clocks ordered drains

**How it showed.** An independent tester of the operator's tools drained a server on one half of a pool, from a machine whose clock was a minute ahead. A later `server add` on the other half succeeded, but the server lent nothing.
In the same way, a drain that had succeeded lost to an earlier `server add --force`.

**The cause.** Neither command needed a majority, so only the time of day in their revisions ordered them. [Limits had the same flaw](bug-failed-limit-beats-a-later-one.md).

**The fix.** `Operator::set_state` follows the steps of a limit. If all servers answer, it takes the very next revision. If only a majority does, it reserves a revision there first.
Without a majority it still stores the change under the very next revision, because a pool that has lost half of its servers must be able to drain them. The command then fails, and says that the change is not confirmed.

**The tests.** `drain_in_turn` in `clocks.rs` has the planted bugs `drain-without-a-reservation` and `drain-confirmed-without-a-majority`.
The commands' test is `half_of_the_servers_confirm_neither_a_drain_nor_its_end` in [`changing.rs`](../crates/cli/tests/commands/changing.rs).

**The cost.** Beside a silent server, the change is written twice, and the command waits once more. Without a majority, `server drain`, and `server add` of a member, exit with 1. Two changes that both failed may take effect in either order.
