# A long lease cannot be timed to within 5 s

**Who found it.** The review of commit 5e5ad6e, which listed the bugs that were known then.

**How it shows.** A watcher waits for a lease and 1% more. From `--lease-s 500`, that allowance alone uses up the 5 s in which a dead client's pages are due.

**Why no fix is possible.** Clocks may differ by 1%, and no process knows which way. Suppose that a watcher waits for *w* on its own clock. If that clock is fast, it acts after 0.99 *w*, and if it is slow, after 1.01 *w*.
A client may be silent for all but 2 s of its lease, and its pages are due 5 s after the lease. Those two times are 7 s apart, so no *w* meets both once 2% of the lease is more than that.
The node's clock is no better than any other.

**The choice.** The watcher waits long enough for the living. A reclaim can be late by 1% of the lease with exact clocks, and by 2% at worst. [The promises](../docs/promises.md#what-can-only-be-late) say so.
