# Many small parcels came back late

**Who found it.** The review of commit 5e5ad6e, which listed the bugs that were known then.

**How it showed.** A job with 30,000 parcels of one page was killed, and the only warden was a round trip of 2 ms away. The pages were back 12 s after the keep time, and not 5.

**The cause.** One commit frees at most 32 parts and takes three round trips, and a seat makes one commit at a time. The ender used one seat.

**The fix.** The ender shares the parts among up to four seats, which is as many as a session could already borrow. It takes a seat for each 16 commits, and no more than a sixteenth of the server's seats, since each is then in quarantine for 30 s. More seats would put more READs ahead of a renewal on a narrow link.

**The test** is `end_many_parcels_from_afar` in `suites/groups/leftovers.rs`.

**The cost.** The end of a group of over 1,000 parts uses up to three more seats for 30 s.

## How far the promise holds

A job whose keep time was one lease was killed. These are the seconds from 4 s after the kill until `keelring status` showed every page free, in two runs each. There was one TCP node, and one warden behind a relay that only delays. All ran from an optimised debug build on four cores of a busy machine.

| The warden's round trip | Parcels of one page | Seconds | Parcels of 1 GiB | Seconds |
|---|---|---|---|---|
| no relay | 100,000 | 1.8, 2.2 | | |
| 2 ms | 30,000 | 3.3, 3.4 | 4 | 1.8, 1.8 |
| 2 ms | 60,000 | **6.2, 6.4** | | |
| 10 ms | 5,000 | 3.0, 3.2 | 4 | 3.2, 4.4 |
| 10 ms | 10,000 | 4.7, **5.1** | | |
| 10 ms | 20,000 | **8.0, 8.5** | | |
| 15 ms | 2,000 | 2.8, 3.3 | 1 | 3.4, 3.4 |
| 20 ms | 4,000 | **6.9, 7.0** | 4 | **7.7, 8.3** |

So on each server the 5 s hold up to about 100,000 parts with a warden on the same machine, 30,000 from 2 ms away, 5,000 from 10 ms, and 2,000 from 15 ms. A part has up to 1 MiB. From 20 ms on, a watcher first leaves the work to nearer ones for about 2 s.
