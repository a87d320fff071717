# Clients that had kept asking kept returned pages for seconds

**Who found it.** An independent test of a pool that has run dry.

**How it showed.** Forty clients were refused for 2 s, stopped asking, and returned pages. About 25 of those pages reached the only asker up to 3 s late. At 94b4ce5a none was late.

**The cause.** A client keeps one page for [a caller that asks seldom](bug-seldom-and-distant-callers-starve.md). It knew such a caller by a refusal after 225 ms of rest, and dated refusals by the review that heard of them. At an empty ring, reviews had come to be 225 ms apart. So a hundred refusals in a row looked like one refusal after a rest.

**The fix.** The worker that is refused now notes when its run of refusals began, and when it last tried. A rest ends at that beginning, and a run of 225 ms is no seldom caller. The planner's own date of the last refusal is deleted.

**The cost.** A refused grab reads one more cache line, and a client's threads write it at most once in a millisecond. A grab that is served runs no new code.

**The tests.** `turns/idle-fleet` has one, four and 32 servers, and the planted bug `refusals-are-dated-by-their-review`. The case `idle_clients_keep_returned_pages` runs real processes.

## What is still open

If each of the forty clients is refused only *once*, each rightly keeps a page. Those pages should go to a waiter within a second of the last return, and take up to 3.9 s.

A keeper holds its page against waiters while pages flow. It judges that by the ring's count of batches, times the length of the last batch that it took. But a kept page that is passed on is a batch too, and so is a reserve that an idle client trims. The keepers pass their pages on one after another, and each time the others see a flow.

[We tried three rules](1390/count-gives-and-doubt-kept-pages.patch), in the simulator. The figures are the last page's delay, in two seeds each.

| Rules | 8 keepers, 1 server | 40 keepers, 4 servers | 40 keepers, 32 servers |
|---|---|---|---|
| A flow counts gives, and not takes. For two ticks after a keeper has passed its page on, a batch counts as one page. | | 3.9 s, in one seed | |
| The same, and a page that was passed on is not fetched again until pages flow. | 0.8 and 1.5 s | 3.7 and 3.9 s | 3.5 and 3.6 s |

They failed because the keepers' flows end at different times, so no fixed time of doubt covers them all. None is in the tree. A real fix needs evidence of a flow that a kept page cannot give, such as a count of pages in the ring, or a ration that is left for a named waiter. Both need a new level. The cheapest count that we can see is one word beside the wait list, to which a giver adds only the pages that its workers have returned, and only while somebody waits. It has not been tried.

## A test that passed only by its seed

After the fix, `batches_that_are_still_being_given_do_not_hide_a_dry_ring` gave 20.7 MB/s, against its limit of 19.5. It ran one seed of a model, so we ran eight.

| Code | Seeds 1 to 8, in MB/s | Mean | Over 19.5 |
|---|---|---|---|
| 80dc559a | 19.3, 17.1, 19.9, 19.9, 22.1, 20.0, 20.7, 18.7 | 19.7 | 5 |
| With the fix | 20.7, 20.2, 18.0, 18.5, 19.5, 19.1, 20.2, 16.4 | 19.1 | 3 or 4 |
| With the fix, and without `LONG_SWEEP`, which the test guards | 25.2, 20.6, 19.8, 18.8, 20.9, 22.8, 25.3, 18.7 | 21.5 | 6 |

So the fix costs nothing there, and the test could hardly tell the rule from its absence. We first judged the mean of sixteen seeds, with a limit of 20.2.
An independent check found that no better: seeds 17 to 32 gave 19.4 with the rule and 18.9 without it. The neighbouring test of `DEEP_LANE` passed without its number too, as it had before. That check also found a round trip at which both numbers show.

| Round trip, mean of 16 seeds | As it is | Without `LONG_SWEEP` | Without `DEEP_LANE` |
|---|---|---|---|
| 10 ms | 19.15 | 20.94 | 17.54 |
| **3 ms** | 15.28 | 16.00 | 17.92, of 8 seeds |

The two tests now use 3 ms, with limits of 15.65 and 16.5. A single seed's standard deviation is 0.58 there.

The scene `leases/any-train` catches the planted bug `short-pauses-pass-for-distance` in 86 of 1,500 seeds. After these changes none of its 48 seeds did, so it now has 96.
