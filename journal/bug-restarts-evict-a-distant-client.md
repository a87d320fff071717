# A node that kept restarting evicted a distant client

**How it showed.** A node died 1.2 s after each start. A near warden got in every time, and evicted a client that was 300 ms away and never could.
With lives of 0.8 s, the opposite happened: a dead near client kept its pages for about a minute.

**The cause.** The detector did not know how long a holder needs to come back. One threshold of 1 s served every holder.

**The fix.** A holder publishes its round trip, in the top 8 bits of its sequence number's word. The FAA of each renewal corrects those bits, so this takes no further verb.
A detector reads the word of a holder that has fallen silent. Its session then counts against that holder only once it has lasted for ten of those round trips.

**The tests.** Seeds 66 to 69 of the suite `leases`, in [`recoveries.rs`](../testing/sim/src/suites/recoveries.rs), restart a node for five minutes. Seeds 70 and 71 demand that the dead are still reclaimed in time.

**The cost.** The sequence number has 56 bits instead of 64, and clients of older commits must not share a server with newer ones.
A dead client that was far away keeps its pages while no session lasts for ten of its round trips.

**What is still open.** Lives of under 1 s still count at a sixteenth against a near client, so its reclaim takes about a minute of them.
That rule also protects a client that the node is slow to let in, and one whose link turns slow as the restarts begin. The detector cannot tell those from a dead client.
Seeds 8, 9, 40 and 41 of `leases` demand that they keep their leases through lives of 0.4 s and 0.7 s. To count in full would trade a late reclaim for lost pages.
