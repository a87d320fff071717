# Probe before calling a server silent

**Status:** adopted, in `crates/protocol/src/client/driver/prober.rs`.

## The trade-off

A thread that touched a silent server was held for a second, and missed its next grabs. But one lost packet stalls a connection for 200 ms, so a shorter wait invites false alarms.

A transfer that has waited for 30 ms now has the driver probe the server on the session, every 40 ms. The server is silent when no connection has heard
from it for 0.25 s and about 18 round trips. We also built the other side, which sends no probes and only listens to the traffic that there is.

| | Wait a second (a41b433) | Only listen (0ea5d54) | **Probe** |
|---|---|---|---|
| Reads that fail at 1% loss, real TCP | 0 of 85,731 | 1,227 of 88,296 | 0 of 85,903; 0 of 83,788 |
| The same at 5% loss and 125 ms | 3,935 of 36,101 | not run | 0 of 31,966 |
| Both links, simulated, of 640,000 | | 3,240 | 0 |
| Misses in `touch-outages`, in all and in the worst second | 7.8%, 41% | not run | 0.031%, 0.056% |

The real runs are [`links.py lossy`](runs/links/links.py) and `scripts/workloads touch-outages --via c`, on a busy machine.

## Turning away

A client that touches the server every few milliseconds stopped handing out its pages after 0.087 s. In `touch-outages` itself the last client needed **0.45 s**, against 0.24 s at a41b433,
where the threads were stuck. We believe that this client had nothing outstanding, since only a transfer, a refill or a renewal raises a doubt. To cover such a client,
every busy client would have to probe each server about fifteen times a second. That would double the fleet's round trips, so we rejected it on paper.

## A model that was wrong

The simulator's first model of loss repeated a packet only by TCP's timer. Under it, 7 of the 16 lossy seeds failed, with 12,242 failed reads, and clients lost whole leases.
Real TCP at the same loss failed no read, because a packet that gets through makes the sender repeat the earlier ones at once. The session's model now does that too (d574981).
The limit, the loss, the load and the seeds stayed the same. A transport that repeats only by its timer would do worse than these figures.

## One timer

`Silence` in `crates/verbs` now counts every wait that must leave out the process's own pauses. It replaced seven loops.
