# Pages that were returned singly came one by one

**Who found it.** The review of commit 5e5ad6e, which listed the bugs that were known then.

**How it showed.** A grab of 200 pages, 4 ms from its server, needed 4 s for pages that had been returned one at a time.

**The cause.** The planner counted each batch as full, so it asked for one batch in each transaction, and got one page.

**The fix.** For what waiting grabs lack, the planner expects batches as short as those of its last take from that server. Windows are planned as before.

**The test.** `single_returns` in [`shortages.rs`](../testing/sim/src/suites/shortages.rs), and the planner's test `a_grab_counts_on_batches_that_are_as_short_as_the_last`.

**The cost.** If full batches follow short ones, one take can bring up to 32 batches too many. The client gives those back as it does any surplus.
