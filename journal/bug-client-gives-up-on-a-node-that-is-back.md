# A close and a write gave up on a healthy node

**Found by** an independent test of the allocator.

| How it showed | Cause | Fix |
|---|---|---|
| A node was away for 0.5 s. A close gave `Unreachable` after 1 s, and its pages stayed away for a lease. | The close took a server for silent until its pages were usable. That waits until the node is 735 ms old. | A resumed seat counts as an answer, in the close's first 2 s. Without that bound, a node that kept crashing held a close for 30 s. |
| One reset of all connections failed a write within milliseconds. | The worker saw the reset first, and dialled for the dead session. Two broken channels in a row failed the job. | Channels must keep breaking for 0.25 s, as long as a silent server gets. |

A verdict of its own for a dead session was not built. The node can also end the channel after it has welcomed it, and that looks like any break.

**Cost.** A transfer whose channels are all refused fails 0.25 s later.

**Tests.** `a_close_waits_for_a_node_that_is_back` and `refused_channels_fail_no_transfer_sooner_than_silence_would`.
