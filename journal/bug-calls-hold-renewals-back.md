# Many calls at once cost their client its lease

**Who found it.** The review of commit 5e5ad6e, which listed the bugs that were known then.

**How it showed.** 160 threads each listed a group once, over 1 Gbit/s, and the client lost its lease. So did 800 threads that freed parcels.
48 lists of 550,000 parcels each cost a client its group even on loopback.

**The cause.** A session answers in order. Each list posted READs of 1 MiB, and nothing bounded how many lists did so ahead of a renewal.
A call whose caller had timed out went on reading. The thread that renews also sorted each list.

**The fix.**

- [One window for each session](../crates/protocol/src/connection/pacing.rs) bounds the READs of calls and of recovery to what the link carries in 50 ms.
  When the window is full, a probe behind it measures the link. The bytes of a call that was dropped count until such a probe has been answered.
- Commits cannot be cut, so at most four closes borrow a seat at once. At most 64 joins create a group at once: 400 that shared a narrow link outlasted their claims, and never ended.
- A list, free or join is dropped when its caller stops waiting. A seal and a close still run to their ends, because they have pages in hand.
- The caller's thread sorts a list. Lists of over 512 parcels take turns: with the window alone, the 48 lists all ended together, and still cost the lease.

A lock around each read of the table was tried first. It left 1 MiB ahead of a renewal for each server, and allowed only one small read in each round trip.

**The tests.** Seeds 56 to 60 of the suite `leases` ([`congestion.rs`](../testing/sim/src/suites/congestion.rs)) make hundreds of calls over 10 Mbit/s, and demand that the validity window never closes.
Seed 63 demands that a long link is not taken for a narrow one. `lists_that_have_timed_out_read_no_more` is in [`overload.rs`](../crates/keelring/tests/client/overload.rs).

**The cost.** The window starts at 32 KiB, so a long read after 3 s without one takes two more round trips. Each full window costs a probe, and a second on a slow link.
Grabs and returns are not paced, but [shrink on a narrow link](bug-very-narrow-links.md). Neither the format nor the wire has changed.

**What remains.** A link that suddenly narrows still has up to 1.1 MiB of one session ahead of one renewal. The small lists of calls, of about 100 bytes each, and reads of the settings are not paced.
