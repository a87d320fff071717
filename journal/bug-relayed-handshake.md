# A stranger got a session by passing on a client's handshake

**How it showed.** A peer without the key listened on a dead node's address, passed a client's handshake on to a live node, and kept that connection. It could then read and write every page there.
A peer that held a node's own port during a restart could do the same to that node.

**The cause.** A proof said nothing about the server that it was meant for, nor about when its connection was made.

**The fix.** The hello now names the server, by its number and by the address that the client has connected to, and both proofs cover the hello.
A node accepts the address at which the connection has arrived, or its own number. It has that number from `--server`, or from finding its `--listen` address in the pool file.
See `crates/node/src/admission/naming.rs`.

The node's proof also says for how long the node has listened. If the client's connection may be older than that, the client sends no proof, and dials again.

| Other option | Why it lost |
|---|---|
| Bind the proof to both ends of the TCP connection. | No relay, tunnel or NAT would work. |
| Name the server by its number alone. | A node that is about to be added has no number, and the packaged service is given none. |
| Sign every request. | It slows every verb, and RDMA cannot do it. |

**What remains.** A relay that the operator wants and a relay that a stranger runs send the same bytes. So whoever answers at a server's address, while that server's node runs behind another address, is on the path to that server.
A node on loopback that has no number cannot tell which server it is, and takes its name from its first client. A stranger on the same machine can get there first, but only while the region is new.
That session ends within a second of the first direct client. A node that listens on the network never guesses.

**The tests.** The first four in `crates/node/tests/node/impostors.rs`, and the one in `naming.rs`.

**The cost.** The wire version is now 4, and an older peer is told so. A handshake has 91 more bytes and a few more HMACs, but no more round trips.
A node on the network that is behind a relay or NAT needs `--server`. A client that dials within a round trip of a node's start dials twice.
