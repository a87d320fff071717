# A distant warden gave a large ledger back late

**Who found it.** The review of commit 5e5ad6e, which listed the bugs that were known then.

**How it showed.** A client with 4 GiB was killed, and the only warden was 50 ms away. The pages were back after 13 s, and were due after 9 s.

**The cause.** Each transaction of 32 batches took three round trips: a draw, a claim and a commit. A commit that came 25 ms late also sent the reclaimer back to transactions of eight batches.

**The fix.** A seat that gives everything back from 5 to 110 ms away draws its next tickets along with its present claims, which leaves two round trips. A commit on a long route may now be late by that route's length, up to 100 ms.

**The test.** Seed 113 of the suite `leases`, in [`narrow.rs`](../testing/sim/src/suites/narrow.rs), demands the 9 s. It takes 8.7 s there.

**The cost.** A reclaimer that dies leaves up to 32 more unused tickets, which takers pass over.

## The volume and the distance

These are single runs on a busy machine, with real processes, the dev profile, one warden and a relay that only delays. The time is from the kill until the seat is in quarantine, and 9 s are allowed.

| Round trip | Held | Time |
|---|---|---|
| loopback | 64 GiB | 4.6 s |
| 2 ms | 32 GiB | 7.8 s |
| 10 ms | 12 GiB | 7.6 s |
| 20 ms | 6 GiB | 7.0 s |
| 50 ms | 2 GiB | 7.6 s |
| 50 ms | 4 GiB | 9.5 s |

So 4 GiB from 50 ms away are still just beyond the limit. One ledger has one commit point, and its commits follow each other, so every distance has such a volume. To claim the next slots along with each commit would nearly double it, and was not built.

## A whole server

A client that held 255.5 GiB of a server's 256 GiB was killed, with a release build of bb7b146d on five cores and loopback. By `keelring status`, its pages were free after 5.8 and 5.3 s with a warden, and after 6.0 s with only an idle client. The gives took under a second of that.
