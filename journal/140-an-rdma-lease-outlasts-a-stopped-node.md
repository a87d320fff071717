# An RDMA lease outlasts a stopped node, a lack of files and a node that admits nobody

**Status:** adopted. This entry was written afterwards, from the code and its tests. All options were compared on paper, and everything ran on the stand-in for a NIC.

## The problem

Without the keep-alive, the node's process may stop while failure detectors go on. A client that then needs anything from that process cannot renew, and loses its lease.
One timed-out write had that effect: the client asked the node to revoke the write's queue pair, and posted nothing, renewals included, until the answer came.
Two cousins stood in the documents as limits. A client that was out of files could not make a new session. A node that could not admit a client had no way to say so.

## A write that misses its deadline

The write may still land, so nothing that depends on its end may be posted before it has completed or been revoked.

| Option | Verdict |
|---|---|
| Let renewals pass the closed gate. | A commit renews too, and may give away the page that the write can still hit. The transport would have to tell the two apart. |
| Destroy the local queue pair, and go on. | A packet that is already in the network can still land. |
| Let the write complete, and revoke it only if the node shows that it is running. | Chosen. Completing needs only the two devices. |

A write that outlives its caller must not read the caller's memory. So without the keep-alive, writes are always copied. That is the price, and it was not measured.

A silence of a second had the same effect as the timed-out write, because it ended the session, and a new connection needs the node.
Without the keep-alive, a silence now ends the session but keeps the connection. If the device gets its verbs through after all, that connection serves the next session.

## No files, and no admission

A new session takes over its predecessor's completion channel and pinned buffer. Closing a descriptor to open another would let any other thread take the number in between.

A device cannot say that its node is behind, but every session has a TCP stream to the node. The node now says so there when it cannot accept, cannot make a queue pair, or needs over 150 ms for that.
Failure detectors then count time at a sixteenth, as they do over TCP. They do not stop counting, because a client that is kept out cannot be told from a dead client.
So a client that is kept out for more than about a minute, while a detector keeps an old session, still lost its lease, until [decision 230](230-a-node-that-admits-nobody-ends-its-sessions.md).

## The checks

The simulator replaces the transport, and loom cannot run a device, a fork or a limit on files. So neither can catch these defects, or those of [decision 141](141-one-driver-thread-and-tables-of-keys.md).
The simulator does check the detector's side, with the planted bug that ignores a node that is behind. The rest is in `crates/node/tests/device/{stand_in,shortages}.rs`, which `scripts/test stand-in` runs.
