# A crowd kept its stopped waiters on the list

**Who found it.** The check at full size, `scripts/outsider tidewell --seed 4 --acts storm,lull`, on commit ea04bdd8.

**How it showed.** Five of the followed pages were late, by up to 0.3 s. They were returned just before the fleet went idle, and 64 clients had been paused a moment earlier.

**The cause.** We ran the same act with a log of every client's reviews. The idle clients gave their reserves back within 0.7 s. The only asker then left one batch for each paused waiter for up to 0.45 s more, although it should have skipped those waiters long before.
The skips came 0.56 s after the last running waiter had left, which is the longest turn that a distant waiter gets. Two rules explain that.

1. Each waiter that is over 14 ms away adds its round trip to a word of the list. On busy machines hundreds of clients seem to be that far. A reader took the sum for one waiter 350 ms away, and so believed for 1.5 s that a distant waiter was running.
2. A turn began again whenever somebody left the list and a batch had been taken. The asker's own takes counted for that.

**The fix.** A waiter that is over 112 ms away already says so. Unless one has, the sum now counts for at most 112 ms. A client's own takes no longer begin a turn again.

**The test.** `flood_after_a_crowd`, in [`shortages.rs`](../testing/sim/src/suites/shortages.rs), with the planted bugs `crowd-passes-for-a-far-waiter` and `own-takes-keep-stopped-waiters`.

**The cost.** A waiter that is running may be skipped a little sooner. It then takes its place again.
