# A long queue at the node cost its last clients their leases

**How it showed.** In the simulator, a node restarted and let 400 clients back in at four a second. After about a minute, the first clients evicted those that were still waiting.

**The cause.** While clients were coming back, a detector counted time at a sixteenth. It could not count nothing, or clients that keep coming and going would put a reclaim off for ever.

**The fix.** Such time is now provisional. It is taken back whenever a client gets in that has been away for about as long as the holder has been silent, because the queue is then still that long.
This ends for a dead holder: each client can show it only once, since a client that has got in has no longer been away since that death. Groups are timed in the same way.

**The tests.** Seed 74 of the suite `leases`, in [`watchers.rs`](../testing/sim/src/suites/watchers.rs). A unit test in `evidence.rs` has a queue of an hour.

**The cost.** A client that dies as such a queue forms keeps its pages until the queue has ended.

**The limit.** If the node does not know that it is slow, as behind a firewall that limits new connections, two clients a second must still get in. With fewer, the others' links count as cut.
