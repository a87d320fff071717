# A grab waited for a far server although a near one had pages

**How it showed.** In seed 5000467 of the suite `parcels`, a client whose link to server 1 was slow asked in vain for 300 ms, while server 0 had free batches.

**The cause.** Server 0 had no batches to spare, so [the far server set the pace](bug-slower-server-not-in-reserve.md) and counted as prompt. The take that was under way there then counted as pages that were coming, and the client did not look at server 0.

**The fix.** For a waiting grab, only the takes from servers that are about as fast as the fastest one count as coming.

**The test.** `near_page_beside_a_slow_link`, in [`shortages.rs`](../testing/sim/src/suites/shortages.rs).

**The cost.** Such a client may take one batch more than it needs.

## A grab that began during the far server's refill

**How it showed.** The simulator found it, as seed 81002401 of `parcels`. A grab got `Busy` after 300 ms, and its client never looked at the near ring, which had two batches.

**The cause.** While a refill from a prompt server is under way, grabs do not wake the background thread, because the end of that refill brings a review. The far server counted as prompt, and its refill took 0.8 s.

**The fix.** Only a refill from a server that is about as fast as the fastest one keeps grabs from waking that thread.

**The test.** The planner's `a_grab_wakes_its_client_while_only_a_slow_server_is_refilling_it`, with the planted bug `deaf-during-a-slow-refill`.

**The cost.** The background thread of such a client wakes more often during that refill.
