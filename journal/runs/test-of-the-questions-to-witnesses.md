# A test of the questions to witnesses, at 6f40454a

An independent tester tried to break two fixes, with real processes behind a relay on a busy machine. By the first, a client [asks the witnesses after each take, seal, free and list](../bug-restored-server-answered.md#a-restore-that-is-over-at-once).
By the second, a new client [counts dead clients' leases while it waits for a slow witness](../bug-slow-witness-delays-a-return.md). The control was a build from before both fixes.

## What held

- Three clients took, sealed, read, listed and freed for 40 s in each of three runs, with two to four servers. Witnesses were cut off, reset, slowed, paused, restarted and wiped. No healthy server was refused, no answer was wrong, and only wipes cost leases.
- In three more runs of 40 s, a stream of new clients waited for silent or slow witnesses. They watched two living holders, which were paused or cut off for 1.9 s while their server had outages. Neither holder lost its lease.
- A dead client's pages came back after 6.1 s instead of 7.7 s, when the only watcher was new and its witnesses were 0.5 s away.
- Beside a flapping witness, a near client's slowest confirmed return took 60 ms.
- Up to 300 threads that list through a narrow link cost no lease. Most of their calls were refused, as in the control.
- A grab after an instant restore was refused.

## What did not

A read by reference still gave a freed parcel after an instant restore, as the README said. That has been fixed since.

A client that could reach neither witness read its page again only 1.2 to 1.6 s after its server had ended a pause. That is [a known issue](../bug-slow-witness-delays-a-return.md#what-is-still-open), and the control was no quicker.

The two further round trips make a distant client late at a shorter distance. In these runs it was equally far from three healthy servers.

| What was timed | Round trip | Before | After |
|---|---|---|---|
| The only caller gets a page, after a dry pool's holder closes | 100 ms | 0.40 to 0.45 s | 0.63 to 0.84 s |
| The same | 150 ms | 0.62 s | 0.93 s |
| The same | 180 ms | 0.76 s | 1.12 s |
| The median confirmed return of a client that also takes | 60 ms | 0.38 s | 0.43 s |
| The same | 100 ms | 0.74 s | 1.24 s |

## The new seed of `narrow-link-to-several-servers`

The tester also read the replacement of seed 3100000070 by 3100000592, and accepts it. Both run the same script, with four servers, 256 seats and 125 kbit/s, and the same symptom is required.
The old seed fails only before the fixes, and the new one only after them. Of 200 other seeds of that shape, eight failed before and eight after. So the bug is neither fixed nor measurably worse.

RDMA and the full size were not tested.
