# A mistaken command shut all clients out of a node behind a tunnel

**Who found it.** An independent reviewer of earlier fixes.

**How it showed.** A node on loopback had no `--server`, and its clients came through a tunnel. An operator tried to add the node's own address as another server.
The command failed, as it should. But the node ended all its sessions, and refused its clients from then on, even after a restart.

**The cause.** Such a node [takes its name from its first client](bug-relayed-handshake.md), and any direct client could correct that name.

**The fix.** A name that has come through a tunnel is corrected only while the region begins with zeros. After that, the node refuses a direct client that gives another number.

**The test.** `a_direct_client_does_not_rename_a_node_that_is_in_use_through_a_tunnel` in `crates/node/tests/node/impostors.rs`.

**The cost.** To add such a node again directly, under another number, one must give it `--server` or a new region.

## If the first client was direct

**How it showed.** By reading. A node whose first client had dialled it directly could still be renamed, although other clients had come through a tunnel since.

**The fix.** The first client that a learned name admits through a tunnel makes that name count as having come through a tunnel. The cost above now applies to such a node too.

**The test.** `nor_does_it_if_the_nodes_first_client_was_direct`, in the same file.
