# A stuttering node kept a dead client's pages

**Found by** an independent check of recorded histories.

**How it showed.** A node stalled for 0.26 s in every 0.7 s, and served everybody. A dead client's pages were still away after 100 s.

**Cause.** Any lag of 150 ms put the node behind for 500 ms, and such time does not count against a client.

**Fix.** The node stays behind only for as long again as it was late. The same case now has its pages back after 11 s.

**What is left.** That is still over the promised 9 s. A node that is stalled for most of the time still reclaims nothing, and `doctor` says so.

**Test.** `a_node_that_stutters_is_not_always_behind`.
