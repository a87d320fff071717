# An evicted client came back through a server that had missed its eviction

**Found by** an independent test of [an earlier fix](bug-lost-leases-cost-other-servers-pages.md), which caused it.

**How it showed.** A client and one of its servers were away for the client's eviction and for 1,024 more. Both came back, and the client took new seats.

**Cause.** The client takes a surviving lease for proof that it was not evicted. But the leader fences only the evictions that the map remembers, so that lease had never been at risk.

**Fix.** The leader refuses an eviction that would push another out of the map, until it has fenced every server for the older one. A server that has lost its memory needs no fence.

| Option | Why not |
|---|---|
| The client distrusts a server that was away. | An innocent client sees the same, and would lose its pages for a server's outage. |
| The leader keeps older evictions in its memory. | The next leader lacks them, and the client can renew before the fence. |
| The log records each server's fences. | That changes the log's format. |

**Cost.** Once a pool has had 1,024 evictions, a new leader evicts nobody until it has reached every server once, or the silent ones are removed. The command names them.

**Tests.** `operators/unfenced-eviction`, with a planted bug. `operators/missed-evictions` demanded 1,025 evictions beside a silent server, which is this bug's trigger. Its client is now cut off from that server too, whose outage begins after the evictions. Its verdict and its planted bug are unchanged.
