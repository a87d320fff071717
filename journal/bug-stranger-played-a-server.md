# A stranger played a stopped server

**How it showed.** An independent tester of the handshake killed a node, and listened on its port as a user without the key. That user borrowed another node's proof for each client, made up a welcome, and served verbs from its own memory.
A warden formatted that memory, clients wrote their data there, and the real server came back as replaced, with its pages and parcels lost. A stranger between two tunnels did the same harm by altering 16 bytes of a real welcome.
A stranger who merely refused handshakes made every `connect` fail, although the other servers were healthy.

**The cause.** A node proves the key before it looks at which server is meant. Only its verdict says that it is the right node, and the verdict had no signature. Nor had a node's report.
And `connect` believed a refusal, which nobody can sign, since the two ends may have no key in common.

**The fix.** The node signs its verdict or its report under the connection's own key, on every connection. A client counts any other answer as an outage.
A refused handshake fails `connect` only if no server can be used.

**The tests.** `a_stranger_cannot_play_a_server_with_another_nodes_proof` and `a_relay_can_alter_neither_a_verdict_nor_a_report` in [`impostors.rs`](../crates/node/tests/node/impostors.rs),
and `a_stranger_on_one_servers_port_keeps_no_client_out` in [the client's tests](../crates/keelring/tests/client/main.rs).

**The cost.** A handshake has 16 more bytes, and one more HMAC at each end. A client whose key only some nodes have now connects, and uses those nodes. `keelring doctor` shows the others.

The same tester found that [a stranger on a relay's port could hold a node's files](bug-stranger-held-a-relayed-nodes-files.md).
