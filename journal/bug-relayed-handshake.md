# A stranger got a session by passing on a client's handshake

**How it showed.** A peer without the key listened on a dead node's address, passed a client's handshake on to a live node, and kept that connection. It could then read and write every page there.
A peer that held a node's own port during a restart could do the same to that node.

**The cause.** A proof said nothing about the server that it was meant for, nor about when its connection was made.

**The fix.** The hello now names the server, by its number and by the address that the client has connected to, and both proofs cover the hello.
A node accepts the address at which the connection has arrived. It accepts its own number instead only if it was started with `--relayed`, or if the client has dialled a tunnel on loopback.
It has that number from `--server`, or from finding its `--listen` address in the pool file.
See `crates/node/src/admission/naming.rs`.

The node's proof also says for how long the node has listened. If the client's connection may be older than that, the client sends no proof, and dials again.

| Other option | Why it lost |
|---|---|
| Bind the proof to both ends of the TCP connection. | No relay, tunnel or NAT would work. |
| Name the server by its number alone. | A node that is about to be added has no number, and the packaged service is given none. |
| Sign every request. | It slows every verb, and RDMA cannot do it. |

**What remains.** A relay that the operator wants and a relay that a stranger runs send the same bytes. So three ways stay open, if a node has `--relayed` or the client's pool file has loopback addresses:

- A node on loopback that has no number takes its name from its first client. A stranger on the same machine can get there first while the region is new. That session ends within a second of the first direct client, unless it has written to the region's start. That client is then refused.
- An older pool file lists a removed server, whose number has gone to another node. A stranger at the old address can pass for a relay to that node.
- A node behind a relay gives no age, so whoever held its own port during a restart can get a session.

Asking for `--relayed` on loopback too would close the first two for nodes that have no relay. It would also refuse every tunnel to which a node is not introduced, and fault tests that treat the node as a black box depend on those.
Giving the age would close the third. Its price is that a client may dial a new node twice, which the tests that number a relay's connections do not allow yet.

**The tests.** The first four in `crates/node/tests/node/impostors.rs`, and the one in `naming.rs`.

**The cost.** The wire version is now 4, and an older peer is told so. A handshake has 91 more bytes and a few more HMACs, but no more round trips.
A node that is behind a relay or NAT needs `--server N --relayed`. A client that dials within a round trip of a node's start dials twice.
