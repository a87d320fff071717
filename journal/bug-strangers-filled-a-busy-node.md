# Strangers made a nearly full node end its sessions

**Who found it.** The review of commit 5e5ad6e, which listed the bugs that were known then.

**How it showed.** A node had 16 files left. A peer without the key kept 300 idle connections open. New clients were kept out, and after 10 s the node ended all its sessions.

**The cause.** Unfinished handshakes could take the last files. Any connection in the kernel's queue then counted as [a client that was kept out](230-a-node-that-admits-nobody-ends-its-sessions.md).

**The fix.** The node keeps up to eight files for handshakes, so it can always find out who is waiting. When those are in use, a connection that has sent nothing, a copy of an earlier first message,
or a first message for another server gives way to the next. A shortage is counted only while a client that has proved the key has no file.
The node accepts nobody meanwhile, so the clients behind that one keep their places.

If the node cannot get even one file for a handshake, it still counts a shortage for whoever is in the queue, because a client that starved there would lose its lease.
No peer can bring that about. It takes a limit that was lowered on the running node, or a machine that is out of files or memory.

**The test.** `strangers_neither_take_a_nodes_last_files_nor_make_it_count_a_shortage` in `crates/cli/tests/commands/intruders.rs`.
The newcomer in `crates/node/tests/out_of_files.rs` was a bare connection, and now proves the key.

**The cost.** Eight of the node's files, and up to 4 MiB for the nonces of recent first messages.
