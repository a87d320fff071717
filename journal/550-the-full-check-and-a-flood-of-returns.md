# 550. The full check waits for its wardens, and a flood of returns is gathered in turns

    scripts/outsider tidewell --acts storm,lull --seed 4

## The check aborted

It did so in three runs of three, with "no warden answers". The script restores a node and kills a warden for 6 s at the same moment. Half a second later its director formats that server.
The format waited its 10 s, as it should. But the director's one thread was also the one that had to restart the warden. The director dates from before a format needed wardens, so the product was right.

| Remedy | Verdict |
|---|---|
| Run three wardens. | That changes the victims, and the script could still kill two. |
| Format on another thread, while the script goes on. | Built and run. Later blows kept the wardens down, so the format took 21 to 23 s. The second half of the storm thus struck a pool of three, and the judge excused the fourth. That is a weaker check. |
| **Let the wardens' wounds run out, and then format as before.** | The script had always stood still during a format. It now does so for up to 6 s more, and heals what is due meanwhile. |

## A real loss

Of the three runs with a thread, two were clean. In the other, the probe lost all four leases although no fault had struck it. It had grabbed the whole new server, 67 million pages, and then dropped them at once.
That was the first run on a fresh virtual machine, whose host had yet to back its memory. Copying a region took about 17 s there, and 4 s in the later runs.

The background thread drained the whole return set in one go, into outboxes that grew by 8 bytes a page. If it is slower than the returning workers, it follows them to the end, and renews nothing meanwhile.
One drain now stops after half a million pages. A flush is covered, and the time of the returns moves on, only with a drain that has found everything.
Each drain starts at the lowest cell, but a partial one does not send the workers back there. So new returns land behind the flood, and cannot starve its end unless they outrun the drain.

| Three threads drop 66 million pages; one run each, in the tests' build, with warm memory | The longest time without a round trip during the flood |
|---|---|
| Before | 702 ms, after which the outbox had all 66 million |
| After | 68 ms |

Slow page faults would stretch the first figure past a lease. **We have no trace of the failing run itself,** so that this was its cause is an inference.
We could have touched the outboxes' memory ahead, as we do the return set's. That costs every client 8 bytes for each held page, and leaves the drain unbounded.

Our first attempt to show the stall dropped the pages from one thread. It showed nothing, since a warm drain outruns one worker.

## The result

Commit 36da0c02 has both changes. It ran three times in a row on a fresh virtual EPYC with 32 cores, and no run had a violation. None of the six runs had the `not_serving` of [the earlier failure](runs/full-shape-without-witnesses.md), so that known issue is closed.

| Run | Pages grabbed | Calls in outages | Returns that were timed | The script stood still for |
|---|---|---|---|---|
| 1, with cold memory | 2.56 G | 3.3 M | 87,489 | 81 s |
| 2 | 2.01 G | 1.7 M | 71,567 | 36 s |
| 3 | 2.02 G | 1.7 M | 28,242 | about 39 s |

The format is slow beside a hoarding fleet, probably for want of a core. It was in the earlier failure too, whose second churn began at about 63 s, against 70 s in run 2.
The probe gets no whole server in these runs, so they do not repeat the loss above. A unit test guards the bound.

## The simulated cuts

With delays of up to 800 ms in place of 400, [`fleets/cut-off`](440-full-cores-passed-for-a-narrow-link.md) now fails in 4 of 75 overloaded seeds. All four pass if sessions never take turns on the link.
The overload lasts for longer than a link is remembered as wide, so the link passes for one that crawls. In two seeds the healthy sessions then make only renewals until the silent ones end. The other two also wait for replies from the overload.
In each, transactions resume within 1.01 s of the cuts, where the scene demands 0.5 s and promise 5 demands 1 s. We changed nothing, since a shorter wait for the turn has [cost leases](bug-narrow-link-to-several-servers.md#returns-wait-for-a-turn).
