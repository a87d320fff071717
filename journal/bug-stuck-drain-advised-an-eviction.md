# A drain that lacked room advised an eviction

**Who found it.** An independent test of the operator's chores.

**How it showed.** The other servers had no room for a drained server's parcels. `server remove` said to evict the clients there. That cost a job its leases on all servers, and the removal was still refused.

**The cause.** Clients keep their seats on a draining server for as long as it has parcels, and the removal counts seats first.

**The fix.** The error no longer advises an eviction. The list of holders mentions one only if no parcel is left and a client really holds pages there. `server drain`, `server remove` and `doctor` say when the parcels exceed the other servers' free pages.

**The cost.** While the server has parcels, `server drain` and a refused `server remove` look at every server once, which takes about 0.7 s if there are clients.

**The tests.** The case `stuck_drain_advises_eviction`, which now also demands that both commands name the lack of room.
