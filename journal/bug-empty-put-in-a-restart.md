# An empty put failed during a node's restart

**Who found it.** The review of commit 5e5ad6e, which listed the bugs that were known then.

**How it showed.** While a pool's only node was down for 2 s, a put of eight bytes waited and succeeded. A put of no bytes failed at once.

**Cause.** A put waits for a server in its grab, and an empty parcel has no grab. Its seal looked for a lending server only once.

**Fix.** The seal waits for such a server until its deadline, unless the client is closing or evicted.

**Test.** `an_empty_put_waits_for_a_restart`, in `crates/keelring/tests/client/parcel_deadlines.rs`.

**Cost.** None.
