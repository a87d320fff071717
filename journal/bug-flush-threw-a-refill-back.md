# A confirmed return threw a refill back

**How it showed.** An independent reviewer let one worker grab a page, use it, and confirm its return, in a free pool. At round trips of 1 to 20 ms, 8 to 28% of the grabs that did not wait were refused, and 1 to 19% of those that waited for 5 ms. None had been before [waiting grabs were served in the pause](bug-flushes-starve-a-waiting-grab.md).

**The cause.** That fix let a client keep only the waiting grabs' pages of whatever arrived in the pause. This included the refill that the worker's own grab had begun, and that was claimed before the return.

**The fix.** The cap holds only for batches that were claimed in the pause. An earlier claim cannot have the confirmed pages.

**The test.** `flush_behind_a_claim` in [`shortages.rs`](../testing/sim/src/suites/shortages.rs).

**The cost.** None.
