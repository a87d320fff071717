# Grabs were refused beside the backlog of a slow server

**How it showed.** [An independent check at full size](runs/independent-check-at-full-shape.md) found `not_serving`: most grabs were refused in one server's outage, although the others had free pages.
We replayed its load and faults in the simulator's model, with 20 clients. A server was away for 5 s, and came back with round trips of 200 ms. In the next server's outage, 85 to 90% of the runs of grabs got nothing.

**Cause.** The first outage had collected nearly all free pages in the clients' outboxes for that server, about 40,000 in each. Three things kept those pages from the workers.

1. The driver collected up to 32 batches at once, and then needed over a second for every eight. A collected page cannot be reused.
2. No return was reused while a flush covered it, even if that flush had long given up.
3. Workers heard of renewals only between transactions. One transaction took longer than the validity window, so the server's pages were refused for half of the time, although the lease was being renewed. That held for reads and writes too.

**Fix.** A driver collects only what its next transaction can carry. What an outbox has beyond that, once it is 0.8 s old, is a *backlog*, and fills the reserve whoever waits for it.
Those pages could not have reached the ring any sooner. A flush still ends only when each of its pages is in the ring or has been grabbed. Workers hear of each renewal at once, unless the client is over its limit.

In the same replay, at most 3% of the runs now get nothing. With 86% of the pool held in place of 82%, it is up to 9%, and 29% when the backlog is used up. A slow server's ring still gives a client only about 8,192 pages for each transaction.
The checks at full size kept no record of their nodes' round trips, so **it is not shown that this was their only cause.**

**Tests.** `backlog_for_a_slow_server` in the suite `turns`, with the planted bugs `backlog-*` and `renewals-announced-after-the-work`. `a_flush_waits_for_the_pages_of_a_backlog_that_no_worker_has_grabbed` is a unit test of the cache.

**Cost.** A client that has a backlog and is grabbing reviews its levels every 50 ms.
