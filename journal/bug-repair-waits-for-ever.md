# `audit --repair` could wait for ever in silence

**Who found it.** The review of commit 5e5ad6e, which listed the bugs that were known then.

**How it showed.** A repair of a server with a forged header never ended.

**Cause.** A repair put all missing pages into its own ledger before it gave any back, and waited for ledger space without a limit. A discarded ledger keeps its segments for a quarantine, so there may be little space just when many pages are missing. Giving the pages back had no limit either.

**Fix.** The pages of each commit go back to the ring before the next commit. If one such step takes longer than a quarantine (at most 30 s) and two leases, the repair fails and names the remedy. It leaves what a crash would leave.

**Test.** Seeds 2000 and 2001 of the simulator's suite `garbage`.

**Cost.** None. After a repair that gave up, a warden must clear its seat before the next one.
