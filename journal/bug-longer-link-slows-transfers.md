# A link that has become longer slows transfers

**Who found it.** [An independent check](runs/history-check-with-wardens.md), with real processes. Commit 325c1a76 has it too.

After a client's round trip had grown to 0.3 s, a read of 1 MiB took 13 to 20 s. On a link that was always that long, it took 0.6 to 2.8 s.

The cause was read from the code, and not traced. A transfer's windows count whatever exceeds the session's least round trip as queueing, so they stay at their minimum.
The session's own measure of distance can rise, and could take the place of the least. That was not tried, since a wrong distance [has cost leases on narrow links](bug-narrow-link-to-several-servers.md).

The test is in [`longer_link.py`](../testing/known-issues/longer_link.py).

## Why it stays

The slowness ends by itself, because the least round trip rises by 1% of the time that passes. A read that began 2, 10, 20 and 30 s after the change took 19.7, 19.4, 3.6 and 2.7 s.

We did not build the obvious fix, which is to take an idle session's round trip for the distance. One client cannot tell distance from a queue that *other* clients keep full.
Each transfer that began would add its own 150 ms to the queue that it found, and renewals wait in that queue. A lost lease is worse than twenty slow seconds.
