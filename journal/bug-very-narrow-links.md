# Below 1 Mbit/s, a client's own work cost its lease

**How it showed.** Links under 10 Mbit/s had never been tried. In the simulator, sessions broke at 1 Mbit/s. At 500 kbit/s eight lists cost the lease, and a large return never ended. At 125 kbit/s even an idle client lost it.

**The cause.** Only the READs of calls and of recovery followed the link's rate. A scan of 32 KiB, a sweep and a commit of 48 KiB were sent whole.
One that took over a second ended the session, and the next session knew nothing of that and sent it again.

**The fix.** [A client times each round trip](../crates/protocol/src/connection/link.rs) against the bytes ahead of it, even one that fails. It remembers across sessions what the link carries in 200 ms.
Its transactions and those of its reclaims share that allowance. Below about 5 Mbit/s, long READs of every kind go through the window, seats are reclaimed one at a time, and scans leave half of the link to other work.

**The tests.** Seeds 89 to 112 of the suite `leases`, in [`narrow.rs`](../testing/sim/src/suites/narrow.rs), run six kinds of work at 1,000, 500, 250 and 125 kbit/s. Real links this narrow were not tried.

**The cost.** A stall of over 200 ms looks like a narrow link, so the next one or two transactions are smaller, and seats are reclaimed one at a time until a long READ has been prompt. A watcher on a narrow link is late, because a lease lasts for 24 of its scans.

**The limits.** A commit cannot be smaller than one batch and one bucket of the ledger's checkpoint. That bucket has up to 2 KiB on a server of 4 GiB, and up to 128 KiB from 256 GiB, which is a second at 1 Mbit/s.
[The first scan follows samples of the link](bug-first-scan-cost-a-lease.md). A link that narrows all at once must first carry what was already sent.
