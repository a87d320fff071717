# 573. What the main job still misses, and why

**Status:** open. It follows [570](570-several-pages-have-a-fast-path.md), [571](571-the-lists-beyond-two-a-visit.md) and [572](572-a-quiet-node-works-on-one-thread.md).

## In turn with 916cbd94

These are three turns through C on 32 quiet cores, with `scripts/workloads NAME --via c --seconds 4`, and a warm-up of 3 s except in `flat-out`. 7110fd77 has all three entries, and the fault that 570 describes.

| | 916cbd94 | 7110fd77 |
|---|---|---|
| `tidewell`: missed, % | 0.045, 0.044, 0.043 | 0.038, 0.032, 0.034 |
| p99, us | 2.8, 2.9, 2.8 | 2.3, 2.3, 2.3 |
| background's cores | 3.0, 2.7, 2.7 | 2.9, 2.7, 2.7 |
| servers' cores | 1.4, 1.4, 1.4 | 1.2, 1.2, 1.2 |
| `wide` on 32 servers: missed, % | not run | 0.081, 0.087, 0.084 |
| its lists a second; most reserved, % | | 17; 3.8, 3.7, 3.7 |

ad9912eb is without that fault. **Only the third turn was quiet.** In the first two, the processors waited for their host for 59 and 34 s during 916cbd94's runs, and for 166 and 136 s during ad9912eb's.

| | 916cbd94 | ad9912eb |
|---|---|---|
| `large`: missed, % | 1.3, 0.57, 0.52 | 1.6, 1.0, 0.23 |
| `flat-out`: M pages/s | 56, 62, 70 | 53, 54, 77 |
| its p99, us | 0.73, 0.67, 0.51 | 0.51, 0.51, 0.38 |
| `tidewell`: missed, %; p99, us | not run | 0.046, 0.042, 0.031; 2.4, 2.3, 1.9 |
| background's; servers' cores | | 3.6, 3.2, 2.5; 1.5, 1.3, 1.2 |

So the gains in `large` and in `flat-out`'s rate rest on one turn.

## The background: 105 ns a page, against a limit of about 30

This profile is of 96 clients on five cores, before these entries.

| Share | What |
|---|---|
| 32% | the kernel, of which a third wakes the node |
| about 33% | thirteen passes over the pages, none over 6%. A tick touches about 2.3 MB. |
| about 35% | the protocol's cold code and `malloc`, with no function over 2.1% |

We tried fewer lists, fewer wake-ups, and a thread that preempts nobody. None gained more than this machine's noise.
The dearest pass vacated positions in three loops. One loop behind a sequential load is over twice as fast in a program of its own, on busy cores, and we kept that. It is 3% of the thread.
Half of Redis's time needs half the visits. A client would have to keep all its pages on one or two servers for minutes, since a hundred stray pages cost a server's visit at nearly every tick. We did not build that.

**Redis's figure depends on the length of the run.** It took 2.1 to 2.2 cores in runs of 8 s with the warm-up, and 3.4 to 4.1 in earlier runs of 15 s. By our reckoning its clients first rewrite their logs after about 13 s. In the short runs we took 1.3 to 1.4 times its background, and missed twice as often.

## Overload

`wide` with 600 clients and four servers, on five cores of a busy machine, which is 1.5 times the usual load on each core. These are single runs, and the machine was quieter during the second.

| | Missed, % | Late, % | Lists a second | Background's; servers' cores |
|---|---|---|---|---|
| Without 571 | 14 | 93 | 39 | 2.2; 0.93 |
| With it | 0.095 | 4.4 | 30 | 1.4; 0.68 |
| And `SCHED_BATCH` | 4.1 | 87 | 30 | 2.1; 0.84 |
| Or a client that sleeps through its replies | 5.3 | 78 | 31 | 2.0; 0.81 |
| **Or one thread on each node** | 0.51 | 33 | 30 | 1.7; 0.70 |
| Or one thread, with naps at both ends | 0.14 | 27 | 30 | 1.8; 0.52 |

So the tipping point has moved again, and **the work for each page still does not fall under overload.** Promise 4 demands a visit to each server in each period, however few pages starved workers move.
A strained client could reuse its returns and only renew, but [441](441-a-client-trades-at-its-tick.md) found that the leftovers cost as many lists.

## The other rows

| Row | The distance from the limit |
|---|---|
| `single` missed 1.3, 1.1 and 0.62% after 570. | Each core takes 9,400 timer interrupts a second, so each microsecond of a grab costs about 0.94%. The target needs a cold call of 0.42 us. It still waits for its code, its client and its cell, one after another. |
| `flat-out` | The target allows 107 ns a page, of which [the benchmark takes 96](461-a-return-carries-its-index.md). C's return takes 54 ns at the peak: 12 for the handle's word, and 17 for three CASes. We left it, for that entry's reasons. |
| `bursts` | In a slice, 9% of the grabs were late, and 0.4% with no allocator. A client makes 53 lists a second, since a burst's gives take four lists and its ledger is compacted. We changed nothing for it. |
| The cold grab | We changed nothing. [480](480-a-cold-grab-claims-its-own-batch.md) has the next design. Merely putting the wake-up off would move its cost to the next grab. |
