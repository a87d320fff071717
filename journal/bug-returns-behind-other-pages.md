# Returns waited behind takes and frees

**Who found it.** The review of commit 5e5ad6e, which listed the bugs that were known then.

**How it showed.** A client with a limit, 10 ms from its server, stopped returning pages and drained the pool into its outbox. A free of 6 GiB held one return back for 7 s.

**The cause.** A driver collects and confirms returns only while no other page is leaving. Each take under a limit left half a batch to give back, and each commit of a free added its pages, so that moment never came.

**The fix.** Once a take or a free has added leaving pages, the driver gives those before it takes or frees any more, and then collects the returns. While the ring has no room for them, takes and frees go on.

**The test.** `returns_under_a_limit` and `return_beside_a_large_free`, in [`shortages.rs`](../testing/sim/src/suites/shortages.rs).

**The cost.** A client that gives a part of each take back needs two transactions for each take. A large free goes at the pace at which its pages reach the ring.
