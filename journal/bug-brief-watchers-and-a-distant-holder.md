# Brief watchers do not reclaim a distant client

This is still open.

**How it shows.** An independent reviewer killed a client that was 300 ms away, in a calm pool without a warden whose other clients each lived for 2.6 s. Its pages never came back. They had done so in 5 s before [holders published their distance](bug-restarts-evict-a-distant-client.md).

**The cause.** A session counts against that holder only after ten of its round trips. A new watcher cannot tell its own youth from a recent outage.

**A fix that was undone.** A watcher's first session was taken to be as old as the node. The pages then came back. But a network that broke every session after 2.3 s, while new clients kept starting, then cost a healthy client that was 500 ms away its lease.
Lost pages are worse than late ones, and a warden avoids the late ones.

**The tests.** Seeds 72 and 73 of the suite `leases`, in [`recoveries.rs`](../testing/sim/src/suites/recoveries.rs), demand that new watchers spare a distant client when sessions keep breaking, and when the node keeps restarting. The first fails with the undone fix.
`brief-clients-reclaim-no-distant-client`, in `testing/known-issues`, shows the open bug.
