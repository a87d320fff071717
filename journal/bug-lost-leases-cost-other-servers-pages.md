# Lost leases on one server cost the pages on the others

**Found by** a review of the manual's limits.

| How it showed | Cause | Fix |
|---|---|---|
| A client closed after 4,095 lost leases on one server. | A lease's id has twelve bits for them. | It takes no further seat on that server, and says why. |
| A client that lost one lease, and missed over 1,024 evictions, took itself for evicted. | The map forgets older evictions. | It takes no new seat until it has renewed another lease from that time, which an eviction would have ended. |

Asking the wardens lost, since they would have to keep every eviction for ever.

**Cost.** The first client never uses that server again, even if it is the pool's only one. The second still takes itself for evicted if it has lost all its leases.
At first an evicted client [could come back](bug-forgotten-eviction-missed-a-server.md) by this rule.

**Tests.** `the_last_lease_on_one_server_costs_no_page_on_another`, and the scene `operators/missed-evictions`.
