# First messages from before a restart kept clients out of a busy node

**Who found it.** An independent reviewer of earlier fixes.

**How it showed.** A peer without the key had 120 first messages of real clients, as it gets by holding a node's port while the node is down. It sent them to the new node, which had few files left.
No client got in within the test's 30 s.

**The cause.** A node knows a copy of a first message only if it has [seen that message before](bug-strangers-filled-a-busy-node.md). Each of these was new to it, and so kept a file for five seconds.

**The fix.** The upper bits of a client's nonce are now the time. When files are short and no anonymous connection is left, a first message that is older than the node gives way to the next connection.
The time decides nothing else, so a wrong clock never gets a client refused.

**The test.** `first_messages_from_before_a_nodes_start_do_not_take_its_last_files` in `crates/cli/tests/commands/intruders.rs`.

**The cost.** The nonce has 84 random bits, in place of 128. A client whose clock is behind by more than a node's age can lose its place in the queue of a node that has no free file.
First messages that were taken off the path to a running node are still new to that node.
