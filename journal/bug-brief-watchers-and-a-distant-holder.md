# Brief watchers never reclaimed a distant client

**How it showed.** An independent reviewer killed a client that was 300 ms away, in a calm pool without a warden whose other clients each lived for 2.6 s. Its pages never came back. They had done so in 5 s before [holders published their distance](bug-restarts-evict-a-distant-client.md).

**The cause.** A session counted against that holder only after ten of its round trips. A new watcher took its own youth for a recent outage.

**The fix.** A watcher's first session is taken to be as old as the node, which states its uptime in its hello.

**The tests.** Seed 72 of the suite `leases`, in [`recoveries.rs`](../testing/sim/src/suites/recoveries.rs). Seed 73 demands that new watchers still spare a distant client when the node keeps restarting.

**The cost.** A new watcher knows nothing of outages that left the node running. If the network breaks every session after 2 to 6 s, and new clients keep starting, they can evict a client that is too distant to come back in that time, as they always could.
