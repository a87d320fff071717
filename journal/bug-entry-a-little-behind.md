# An entry that was a little behind ended early

**Who found it.** The review of commit 5e5ad6e, which listed the bugs that were known then.

**How it showed.** [Journal 226](226-late-marks.md) suspected it, and a script confirmed it. A job rejoined a few seconds after its last renewal, and missed one server. Its parcel there ended up to a few seconds within the keep time.

**The cause.** There were two. An entry's word lags up to 2.45 s behind its watcher's count, so an entry could seem to have the mark's time already. And while a third server is silent, a watcher spares entries that are less than a lease behind, so that two marked entries do not renew each other for ever.

**The fix.** Before a dated mark goes, an entry whose word is within that lag gets a new heartbeat. And no entry is spared in its last 3 s, in which two entries can put each other off only a little.

**The test.** `rejoin_soon_after` in the simulator's suite `groups` failed before the fix, with and without the silent server.

**The cost.** A group whose last join missed a server can end about 2 s later, which is within the promised 5 s.
