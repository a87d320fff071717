# Crashes of busy clients used up the ledger space

**Who found it.** The review of commit 5e5ad6e, which listed the bugs that were known then.

**How it showed.** 40 jobs each moved 100,000 pages and exited without a close. The server had enough seats, and yet no grab or return could commit for 26 s.

**The cause.** A busy seat keeps spare segments for its next records, far more than the five that the layout allows for each seat. A dead client's spare segments stayed with its seat for the whole quarantine.

**The fix.** With the keep-alive, a client's session is dead before its seat is fenced, so no WRITE can hit those segments. The reclaimer now frees them before it gives the pages back.
It does not do so after another reclaimer, whose session outlives its short lease.

**The test.** Seed 65 of the suite `leases`, in [`recoveries.rs`](../testing/sim/src/suites/recoveries.rs).

**The cost.** One more round trip in a reclaim.

**A second bug.** That round trip made seed 14 of `leases` fail, whose wardens are 900 ms away. A giver may claim a slot only within 2 s of a renewal, and this one ran out of time.
It took that for a full ring, and began every further attempt with a search for room, which used the time up again. A giver that has run out of time now concludes nothing.

**Without the keep-alive,** a late WRITE can still land, so the segments must wait. There a client makes do with about what the layout has for each seat: it moves at most 4,096 pages at a time, and keeps at most five spare segments.
It does so once more seats are in use or in quarantine than the ledger space has room for at full size, which is one for each 8 GiB of pages. Seeds 114 and 115 of `leases`, in [`narrow.rs`](../testing/sim/src/suites/narrow.rs), test that.
The cost is speed, on such servers only: a large grab or return takes up to eight times as many transactions.

**What remains.** With the keep-alive, the spare segments wait if the first reclaimer dies before it has freed them.
