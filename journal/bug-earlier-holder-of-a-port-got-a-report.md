# An earlier holder of a node's port got a report

**Found by** [a review of the handshake](runs/later-review-of-the-handshake.md), by reading.

**How it showed.** A stranger listens on a stopped node's port, and accepts a command's connection. Once the node is back, it passes the handshake on,
and reads the node's counters and its peers' addresses.

**Cause.** A session's dialer refuses a connection that is older than the node. A report had its own copy of the handshake, without that check.

**Fix.** A report's connection is checked and dialled again in the same way.

**Cost.** One more handshake, if a report is asked for within a round trip of a node's start.

**Test.** `nor_does_that_stranger_get_a_report` in crates/node/tests/node/impostors.rs.
