# A node that kept restarting evicted a distant client

**Who found it.** The review of commit 5e5ad6e, which listed the bugs that were known then.

**How it showed.** A node died 1.2 s after each start. A near warden got in every time, and evicted a client that was 300 ms away and never could.
With lives of 0.8 s, the opposite happened: a dead near client kept its pages for about a minute.

**The cause.** The detector did not know how long a holder needs to come back. One threshold of 1 s served every holder.

**The fix.** A holder publishes its round trip, in the top 8 bits of its sequence number's word. The FAA of each renewal corrects those bits, so this takes no further verb.
A detector reads the word of a holder that has fallen silent. Its session then counts against that holder only once it has lasted for ten of those round trips.

**The tests.** Seeds 66 to 69 of the suite `leases`, in [`recoveries.rs`](../testing/sim/src/suites/recoveries.rs), restart a node for five minutes. Seeds 70 and 71 demand that the dead are still reclaimed in time.

**The cost.** The sequence number has 56 bits instead of 64, and clients of older commits must not share a server with newer ones.
A dead client that was far away keeps its pages while no session lasts for ten of its round trips.

## Why a reclaim must wait

Lives of under 1 s count at a sixteenth against a near client, so its reclaim takes about a minute of them. No rule can shorten that without costing a healthy client its lease.

Take two runs in which the node dies 0.8 s after each start. In the first, a near client dies as the restarts begin. In the second, that client is healthy, and its round trip grows to 0.5 s at the same moment.
A handshake takes three round trips, so it never finishes one. The region then has the same bytes in both runs, and the node has the same sessions, so nothing that either of them counts can tell the runs apart.
The node might see a connection that never shows the key, but with lives shorter than a round trip it does not even see that. Whatever reclaims the dead client at some time evicts the healthy one at the same time.

Seeds 8, 9, 40, 41 and 86 of `leases` demand that such clients keep their leases. Seed 86 is the second run, and lasts for 30 s. Seeds 16 and 17 demand that the dead are reclaimed in the end.

This delay is a known issue, and its test is `restarts-put-a-reclaim-off`.
