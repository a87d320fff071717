# Servers that had heard half of a command vouched for a region that was given up

**How it showed.** [An independent reviewer](runs/later-review-of-commands.md#what-was-noticed-and-not-pursued) suspected two cases, and scripts in the simulator confirmed them. An independent tester of the operator's tools also showed the first on real processes.

1. A format of a blank region was killed before it had told the other servers. Clients used the new region. The node was then started on its earlier region, and the others vouched for that.
2. Three servers of four fell silent in the middle of an addition, and one of them was removed by force. The other two later vouched for it. They were a majority of the servers that they listed, but only half of the real ones.

**The cause.** The new region counted as caught up from the start. And a majority was counted among the listed servers alone.

**The fix.** A region that replaces another counts as caught up only after the other servers have its record. A client or a warden that catches a node up first gives that record to the servers that it asks.
A number that is reserved for an addition counts as a silent server when a majority is counted. Every member has that reservation before the new server exists.

**The tests.** `use_an_untold_format` and `miss_the_end_of_an_addition` in [`halfway.rs`](../testing/sim/src/suites/histories/halfway.rs), with five planted bugs.

**The cost.** Such a format opens one more session. After an addition that was abandoned, a restarted node may need one more witness, until that addition is finished. An answer from all servers is still enough.
