# A wait behind another session's bytes is not distance

**The problem.** A client with four servers behind one queue of 125 kbit/s [lost a lease in a few runs of a hundred](bug-narrow-link-to-several-servers.md). That was still so without the witnesses' traffic: 2 of 80 seeds.

**The cause.** A session subtracts its last empty round trips from each measurement. Those had waited behind the other sessions' scans, and took as long as its own scan did. So 2 KiB seemed to cross in no time, and the allowance grew eightfold.
The session then took three batches. That commit filled the link for over a second, which ended every session, and they all had to come back through the same queue.

**The decision.** A client counts the bytes that all its sessions have on their way. An empty round trip that may have waited behind them can lower the distance, but not raise it.

## A stricter scene

A lost lease is the rare end of a common event, which is a broken session. So `leases/one-narrow-queue` fails if any session breaks, and half of its seeds take and return pages all the time. That found three more causes.

| With each further change | Idle seeds that fail | Busy seeds that fail |
|---|---|---|
| A queue is not distance | 0 of 28 | 28 of 28 |
| On such a link a commit takes or gives, but not both, and its checkpoint is not doubled. It had been 17 KiB. | 0 of 100 | 19 of 100 |
| A sweep waits for its turn, as scans and transactions do | 0 of 100 | 2 of 100 |
| An ack does not wait for the next request, once half of the keep-alive has passed | 0 of 1,000 | 4 of 1,000 |

The last row has fresh seeds, and none of them lost a lease. In those four, a session broke in the client's first ten seconds, and came back.

## The options that lost

| Option | Why it lost |
|---|---|
| A default lease of 12 s | It lost no lease in 600 seeds, against 33 at 4 s. But the sessions still break, and dead clients' pages come back 8 s later. |
| Cut a commit's WRITEs into pieces | Renewals would have to pass a staged commit. It was not built, and is the way to go below 125 kbit/s. |
| Give half a batch at a time | A lone batch and a merge cannot be halved, so the longest commit stays. It was not built. |

## The cost

Below about 200 kbit/s, and for a transaction or two after a long stall, a refill waits for the returns that are under way. A sweep on a link that crawls waits for a turn.

## The first version was right by accident

It never took an answered list's bytes off the count that the sessions share. After the first KiB, every round trip seemed to wait behind another session, so a client's distance could never rise.
That suited the narrow link, but a caller whose link had become longer took it for narrow, and starved in 27 of the seeds 330 to 409 of `turns`. Switching the new rules off one at a time, by their planted bugs, found the rule.

| A round trip shows no distance if | `leases/one-narrow-queue` |
|---|---|
| other sessions have a KiB on their way, as was intended | a session broke in 15 of 300 seeds |
| they have any bytes on their way | 0 of 628 |
| **they have any, and all sessions together have a KiB** | 0 of 628 |

The last rule discards the fewest measurements.
