# On a narrow link, a searcher starved the client's calls

**How it showed.** The simulator found it, in seed 108 of `leases`. At 125 kbit/s, eight lists had not ended after ten minutes.

**The cause.** The scans of the leases take half of such a link. The client was also the server's searcher, whose READs went before those of the calls, and took most of the rest.

**The fix.** On a narrow link, a searcher's READs wait in the same queue as the calls.

**The test.** That seed caught the planted bug `searcher-starves-calls` until timings changed. A unit test of the queue's order does now.

**The cost.** A searcher on a narrow link frees the parts of dead sealers later while its own client has calls under way.
