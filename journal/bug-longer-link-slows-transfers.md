# A link that has become longer slows transfers

**Who found it.** [An independent check](runs/history-check-with-wardens.md), with real processes. Commit 325c1a76 has it too.

After a client's round trip had grown to 0.3 s, a read of 1 MiB took 13 to 20 s. On a link that was always that long, it took 0.6 to 2.8 s.

The cause was read from the code, and not traced. A transfer's windows count whatever exceeds the session's least round trip as queueing, so they stay at their minimum.
The session's own measure of distance can rise, and could take the place of the least. That was not tried, since a wrong distance [has cost leases on narrow links](bug-narrow-link-to-several-servers.md).

The test is in [`longer_link.py`](../testing/known-issues/longer_link.py).
