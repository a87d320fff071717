# An idle client kept the last page

**Who found it.** The review of commit 5e5ad6e, which listed the bugs that were known then.

**How it showed.** A caller was refused twice, 0.95 s apart, and asked no more. Its client took the only page that was returned, and kept it from another asker for 2 s.

**The cause.** A client keeps a page for a slow caller's next try, whoever else is waiting.

**The fix.** The client gives that page up if another client waits, unless the batches that were taken since the refusal come to at least 128 pages. It then joins the list again, at the back. A slow caller is promised a page only if hundreds are returned, so [it does not starve](bug-seldom-and-distant-callers-starve.md).

**The test.** `caller_that_stays_away` in [`shortages.rs`](../testing/sim/src/suites/shortages.rs), and the planner's `tests/seldom.rs`.

**The cost.** After hundreds of pages have been returned, the slow caller comes first, and its one page can lie unused for up to 5 s.
