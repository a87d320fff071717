# Recovery took 30 s when many reclaimers died once

**How it showed.** 200 clients were killed, and then the clients that had begun to reclaim them. A warden needed 30 s for the pages. Seed 100000929 of `crowds` showed the same.

**The cause.** A reclaim that follows a dead reclaimer waits 1.5 s before it begins the seat's quarantine. It kept one of the detector's eight places meanwhile, although its pages were back.

**The fix.** A reclaim that only waits no longer counts among the eight. To lengthen every quarantine instead would have allowed fewer crashes a second.

**The test.** Seed 64 of the suite `leases`, in [`recoveries.rs`](../testing/sim/src/suites/recoveries.rs), gives a warden 5 s for 96 such seats.

**The cost.** Each waiting seat is renewed every 150 ms, and more of them can now wait at once.
