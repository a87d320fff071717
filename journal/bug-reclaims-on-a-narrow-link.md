# On a narrow link, a reclaim cost its reclaimer's lease

**Who found it.** The review of commit 5e5ad6e, which listed the bugs that were known then.

**How it showed.** On 10 Mbit/s, an idle client that reclaimed eight dead clients lost its own lease. Two wardens on such links took a dead client's seat from each other for ever.

**The cause.** A reclaim read a ledger 1 MiB at a time, and renewed only between those READs. That took 0.84 s, and a reclaimer's lease is 0.5 s.
Eight reclaims together put 8 MiB ahead of the client's own renewal.

**The fix.** Those READs go through [the session's window](bug-calls-hold-renewals-back.md), and the reclaimer renews beside them.

**The tests.** Seeds 61 and 62 of the suite `leases`, in [`congestion.rs`](../testing/sim/src/suites/congestion.rs).

**The cost.** The read of a large ledger takes two more round trips while the window grows.

The commits of reclaims now [follow the link's rate](bug-very-narrow-links.md) too.
