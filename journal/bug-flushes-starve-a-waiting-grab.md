# Flushes starved a waiting grab

**Who found it.** The review of commit 5e5ad6e, which listed the bugs that were known then.

**How it showed.** One thread waited for a page while another flushed twice a second. The grab got nothing, although a thousand pages were returned.

**The cause.** Each flush keeps its client from the ring for a second, and only a new grab ended that pause. The client also left the wait list at each flush.

**The fix.** During the pause a client takes what its waiting grabs lack, keeps only those pages, and gives the rest back at once. A caller that is between two tries keeps its place on the list.
The simulator's checker no longer excuses a refusal during the pause. It allows a claim there only while a grab waits, and checks how many pages the client keeps.

**The test.** `grab_beside_flushes` in [`shortages.rs`](../testing/sim/src/suites/shortages.rs), and three tests of the pause in the planner's `tests/takes.rs`.

**The cost.** A client with a waiting grab may claim a batch of its own confirmed pages. If it dies before it has given the rest back, those pages come back with its lease, as after any other take.
