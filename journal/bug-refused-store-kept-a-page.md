# A client kept a page for a store that it had refused

**How it showed.** In seed 7100586 of `last-pages`, a store that needed every free page got `TooFew`. The missing page had lain in an idle client's reserve for seconds.

**The cause.** A store on one server grabs at least one page at a time. Its refusal therefore passed for that of [a caller that asks seldom](bug-seldom-and-distant-callers-starve.md) for one page.
The client keeps a page for such a caller for 5 s, and does not pass it on once many pages have gone through the ring.

**The fix.** A store that lacks several pages leaves a demand for two, so nothing is kept for it beyond its usual retry.

**The test.** `store_after_a_refused_store` in [`stores.rs`](../testing/sim/src/suites/stores.rs), which is seed 6 of the suite `hazards`.

**The cost.** None. A store that lacks just one page still counts as a caller that needs one.
