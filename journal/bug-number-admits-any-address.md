# A node that knew its number admitted a handshake for any address

**How it showed.** An independent reviewer got round [the handshake that names its server](bug-relayed-handshake.md). Server 1 was removed, and another node got its number.
A peer without the key listened on the old address, passed on the handshake of a client that had an older pool file, and overwrote a page on the new node.
The IPv6 address of a host name serves as well, if the node listens only on IPv4.

**The cause.** Every node that knew its number accepted that number in place of its address, although few nodes are behind a relay.

**The fix.** The number counts only on a node that is started with `--relayed`, or if the client has dialled a tunnel on its own machine. The other address of `localhost`, at the node's own port, is not a tunnel.
So a pool on the network that has no relay accepts only its nodes' own addresses. The earlier entry lists what remains.

**The tests.** `only_a_node_that_is_told_of_a_relay_admits_a_handshake_for_another_address` in `crates/cli/tests/commands/intruders.rs`, and the second test in `crates/node/src/admission/naming.rs`.

**The cost.** A node behind a relay or NAT needs one more flag.
