# A retired key opened a session, and kept a channel

**Who found it.** The review of commit 5e5ad6e, which listed the bugs that were known then.

**How it showed.** A connection that was opened before the key was retired could finish its handshake with that key afterwards. A channel that was added to another client's session outlived its own key.
A node that had no free file never learned that a key was retired.

**The cause.** A handshake used the keys of the moment of `accept`. A channel dropped its credential, and lived as long as its session. Reading the pool file needed one of the node's files.

**The fix.** The node reads its keys when the first message has come, and checks the key again before it admits the peer. A channel keeps its own credential, and ends when that is revoked.
The thread that reads the pool file has a table of open files to itself, which takes Linux 5.9.

**The tests.** `a_key_that_is_retired_during_a_handshake_opens_no_session` and `a_channel_of_another_clients_session_ends_with_its_own_key` in `crates/node/tests/node/impostors.rs`,
and `a_node_that_has_no_free_file_still_ends_the_sessions_of_a_retired_key` in `crates/cli/tests/commands/intruders.rs`.

**The cost.** None.
