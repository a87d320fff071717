# Brief watchers did not reclaim a distant client

**How it showed.** An independent reviewer killed a client that was 300 ms away, in a calm pool without a warden whose other clients each lived for 2.6 s. Its pages never came back.

**The cause.** A session counts against that holder only after [ten of its round trips](bug-restarts-evict-a-distant-client.md). A new watcher cannot tell its own youth from a recent outage.

**A fix that was undone.** A watcher's first session was taken to be as old as the node. But a network that broke every session after 2.3 s, while new clients kept starting, then cost a healthy client that was 500 ms away its lease.

**The fix.** Sessions that overlap show as much as one long session. A client that closes of its own accord says in the server's relay word since when it has watched, by the node's clock. A watcher that sees that word change takes that start for its own.
A session that breaks passes nothing on. A watcher that has had a broken session, or has seen another client come back from one, goes only by its own session.

**The tests.** Seed 79 of the suite `leases`, in [`watchers.rs`](../testing/sim/src/suites/watchers.rs), demands the reclaim. Seeds 72, 73, 83 and 84 demand that a healthy distant client is spared when sessions keep breaking, or the node keeps restarting.

**The cost.** One word in the region, which is read and written along with [the tallies](bug-short-lived-watchers-reclaim-nothing.md).

## What no watcher can know

If each watcher leaves before the next one comes, the network may have been down in between. A holder may then still be on its way back for as long as each watcher lives.
The node could count its restarts and its broken sessions, but a network that drops packets while nobody is connected leaves it nothing to count. So such watchers count only if they live for a second, and for ten of the holder's round trips.
A watcher that dies cannot say whether its session had broken first, so it passes on only what its own session has proved.
