# A paused client looked like a caller that asks seldom

**How it showed.** `scripts/outsider tidewell --seed 1` had 9 late returns. Single pages that were returned at 90.1 s reached the only asker at 91.2 to 91.5 s.
64 busy clients had been paused until 86.1 s, which is 5 s before that.

**The cause.** This came with [the fix for callers that ask seldom](bug-seldom-and-distant-callers-starve.md). A client that woke had been asked for nothing for seconds, and the grab that the pause had held up was refused.
So the client took that grab for a caller who would be back, fetched a page, and kept it for 5 s. A replay in the model showed the same late pages, in the reserves of such clients.

**The fix.** A running client reviews its levels at every tick. A gap of over two ticks between reviews now counts neither as a rest of the workers, nor as the pace of a caller's retries.

**The test.** `grab_across_a_pause`, in [`shortages.rs`](../testing/sim/src/suites/shortages.rs).

**The cost.** If a busy client is paused, and a seldom caller asks just as it wakes, the page for that caller is fetched only from its second try on.
