# A watcher that was paused or distant stopped watching

**How it showed.** The simulator found it twice at commit ea04bdd8. In seed 100503540 of `parcels`, the only watcher was paused twice, on a node without the keep-alive. It then read no lease word for 7 s, so a dead client's pages were late.
In seed 100500078 of `leases`, a warden that was 0.9 s away lost its session every 11 s. Each of its returns looked like a queue at the node, which slowed the other warden's count down.

**The cause.** [On a narrow link](bug-very-narrow-links.md), a failure detector rests between two scans for as long as the shorter of its last two scans took. A pause or a sudden distance also makes a link look narrow.
The rest then repeated the pause, or doubled the round trip. A warden posts little else, so the keep-alive ended its session.

**The fix.** A rest lasts for no longer than the scan's bytes can keep the link busy. That is taken as twice the time that they need at the measured rate.

**The tests.** [`slow_scans.rs`](../testing/sim/src/suites/slow_scans.rs) has a script for each case, with the planted bug `slow-scans-pass-for-a-busy-link`.

**The cost.** A client that is both distant and on a narrow link scans a little more often. A watcher that has been paused in two scans in a row can still rest once, for up to 0.8 s for each 1,024 seats that it reads.

## A link that had become longer went on passing for narrow

**How it showed.** With the fix above alone, 31 of 120 seeds of the script `recovery_from_afar` missed its limit. Without any fix, 4 did. The warden read the ledger in pieces that began at 4 KiB.

**The cause.** A list of about 1 KiB was under way when the round trip grew. The whole increase was put down to its bytes, and no later list was long enough to correct that.

**The fix.** If only short lists have lowered a warden's allowance, and two empty lists are then as slow, the allowance is put back. None of the 120 seeds fails now.

**The test** is `ledger_is_read_from_afar`, with the planted bug `longer-link-passes-for-narrow`. The ledger takes 6.8 s to read, and 10.8 s without the fix.

**The cost.** On a narrow link that other sessions keep full, an empty list can be that slow too. The link then counts as wide until the next long list has been timed.
A client could lose its lease that way, so a client keeps the lower allowance until a long list has been prompt.
