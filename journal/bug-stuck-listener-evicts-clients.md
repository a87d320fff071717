# A node with stuck threads evicted idle clients

**Who found it.** The review of commit 5e5ad6e, which listed the bugs that were known then.

**How it showed.** A TCP node's listener and one of its workers were stuck for 80 s. The clients of the other worker evicted those of the stuck one.

**The cause.** Those clients could not connect again. The node said that it was behind, but a detector still counts a sixteenth of such time, and so reached a lease after 64 s.

**The fix.** When the listener has been stuck for 10 s, at one stretch or again and again, the workers end their sessions. The node is then simply down, and no detector counts anything.
A stuck worker alone needs no rule, because its clients connect again and get another worker.

**The tests.** [`starved_node.rs`](../crates/keelring/tests/starved_node.rs) stalls a real listener, and [`lag.rs`](../crates/node/src/tcp/lag.rs) has a unit test.

**The cost.** Availability. Such a node used to go on serving the sessions that it had, and now serves nobody until its listener runs again.
