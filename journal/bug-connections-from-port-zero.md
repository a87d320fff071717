# Connections from port 0 took a node down

**Who found it.** The review of commit 5e5ad6e, which listed the bugs that were known then.

**How it showed.** A peer without the key opened and reset connections from TCP port 0. One burst of 44 ms kept every client out for 91 s, and the node ended all its sessions.

**The cause.** Linux fails the `accept` of such a connection with `ECONNABORTED`. The node took every failed `accept` for a lack of files, so it slept for 100 ms and counted a shortage.
The metrics port slept in the same way.

**The fix.** Only a lack of files or memory is treated as one. After any other error, the next connection is accepted at once. TCP and RDMA's control port share this code.
On the metrics port, a lack of files now closes the oldest connection.

**The tests.** `connections_that_cannot_be_accepted_neither_delay_the_next_nor_count_as_a_shortage` in `crates/node/src/admission/listener.rs`, and
`connections_that_cannot_be_accepted_do_not_delay_a_scraper` in `crates/cli/src/http.rs`. They inject the error, since a real connection from port 0 needs root.

**The cost.** None.
