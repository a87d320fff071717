# A test of the guess at a node's clock, and of turns on a narrow link

An independent tester tried to break the fixes for [trains of pauses](../bug-trains-of-pauses.md) and for [a shared narrow link](../bug-narrow-link-to-several-servers.md).
The tester used the programs of commit e5d3abc4 as separate processes over TCP, with commit 8cd8b781 as the control. A proxy held one client's requests back, in order, from a chosen request on.

## What held

- The case that first showed the bug now keeps its lease, its page and its parcel.
- In eight runs a page WRITE was held until its page had a new holder, while its client was paused for 1.2 to 2.8 s, woke, and was killed or frozen. No page was harmed.
  The client made no guess while the WRITE was outstanding. When the WRITE had timed out, the client could guess, but the WRITE had been revoked first.
- Three or four servers behind one queue of 125 to 1,000 kbit/s cost no lease, in one run for each of three shapes.
- Beside a slow or silent server on a wide link, a new client got its first page from another far server as soon as it did before.

## What broke

Both bugs are new with the guess, and [both are fixed](../bug-trains-of-pauses.md#two-waits-that-the-guess-outlasted).

1. A client woke during `format --force`, and the proxy held the renewal behind its guess for 2 s. The renewal's FAA then hit a lease word of the new format, and the audit failed. That happened in three of three runs.
2. A client was paused after it had claimed a server's settings. Its WRITE landed 4.5 s after the claim, on the copy that a later `keelring limit` had stored. The node executed that WRITE in three of five runs. In the others the proxy let it go too late.

## What was not tried

The tester did not try RDMA, clocks that drift, evictions or held commits with real processes, and only read the code for those.
A node applies an acknowledgement when a request arrives, but executes a revocation only in its turn. So a node that has one thread stalled for seconds might let a revoked WRITE through.
