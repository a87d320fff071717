# Without the keep-alive, some RDMA transfers needed the node's process

**Who found it.** The review of commit 5e5ad6e, which listed the bugs that were known then.

**How it showed.** While the node's process was stopped, a submitted read failed if a blocking read had come before it. And one read into a registered buffer that missed its deadline made all later large reads fail.

**Cause.** Only the node can make a queue pair. A session connected just enough of them for blocking calls, although submitted transfers have channels of their own. And a READ into the caller's memory can be stopped only by destroying its queue pair.

**Fix.** Without the keep-alive, a session connects one more channel of each class, and submitted transfers use only those. READs go through the bounce buffer as WRITEs did, so an abandoned READ drains and its queue pair is used again. If a running node has taken an abandoned queue pair back, the client asks for the next one at once.

**Tests.** `without_the_keep_alive_only_new_sessions_need_the_node` and `with_the_node_stopped_an_abandoned_read_does_not_cost_the_channel`, in `crates/node/tests/device`.

**Cost.** All of it falls on pools without the keep-alive. A session has five channels in place of three, every read is copied once, and large submitted transfers share one channel in place of four. A client that raises `Options::channels` still needs the node for the further ones.
