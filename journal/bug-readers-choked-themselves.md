# A few readers of a large pool choked themselves

**Who found it.** An independent test at the limits.

**How it showed.** With no fault, eight readers on one core each read 4,000 small parcels of 400 servers. Their calls had a timeout of 15 s, and had not ended after 60 s.

**The cause.** A read asked for seats on all its servers at once. The background thread's work grows with the square of its seats, so its renewals came late. Each attempt then stopped at a server that it could not use, and began again with all parcels.

**The fix.** [A call sweeps over its servers](../crates/keelring/src/data/parcels/many/batch.rs), waits for at most 32 at a time, and reads from each as soon as it has opened. A reader that gets less of a processor thus holds fewer seats. The openings also pass through [the queue of dials](one-queue-for-dials.md).

**The result and the cost.** The eight readers get all their parcels in 7.3 s. One reader alone is slower than before, since it makes more, and smaller, rounds. These are its seconds on a processor for its first call, on a machine with other load. The new builds had less optimisation than the old one, so they overstate the cost.

| The version | Seconds | Open files |
|---|---|---|
| Before | 0.42 to 0.54 | 565 to 585 |
| The first sweep, which asked for a server whenever a place was free (under a profiler, where the old code took 0.61 to 0.69) | 1.43 to 1.48 | 854 |
| It asks for 16 or more together | 1.12 to 1.30 | 835 |
| And a review of over 32 servers is followed by a rest of seven times its length | 0.72 to 0.89 | 833 |
| **And it keeps to the bulk channels** | 0.67 to 0.83 | 582 |

A second call at once took 0.1 to 0.2 s, against 0.1 s.

**The test.** `a_wide_read_opens_a_few_dozen_servers_at_a_time`. The three later changes only save time, and have no test.

**A wrong guess.** We expected the sweep to need fewer files. Its small transfers took the small channels besides the bulk ones, so it needed a third more. A quick reader still has two files for each server, because a seat outlasts its use by two seconds.
