# A slower server with all the free pages was not kept in reserve

**Who found it.** The review of commit 5e5ad6e, which listed the bugs that were known then.

**How it showed.** One server was paused, one was full, and the third was free and 20 ms away. 14% of the grabs were refused.

**The cause.** The window is kept in the reserves of the prompt servers, and only the full server counted as prompt.

**The fix.** While some ring has batches to spare, the fastest of such rings sets the pace.

**The test.** The planner's test `a_slower_server_fills_the_window_while_the_faster_ones_are_dry`.

**The cost.** None that we measured.
