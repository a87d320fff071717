# A grab waited for a far server although a near one had pages

**How it showed.** In seed 5000467 of the suite `parcels`, a client whose link to server 1 was slow asked in vain for 300 ms, while server 0 had free batches.

**The cause.** Server 0 had no batches to spare, so [the far server set the pace](bug-slower-server-not-in-reserve.md) and counted as prompt. The take that was under way there then counted as pages that were coming, and the client did not look at server 0.

**The fix.** For a waiting grab, only the takes from servers that are about as fast as the fastest one count as coming.

**The test.** `near_page_beside_a_slow_link`, in [`shortages.rs`](../testing/sim/src/suites/shortages.rs).

**The cost.** Such a client may take one batch more than it needs.
