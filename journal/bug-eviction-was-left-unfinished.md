# An eviction missed a server, and the client's group ended late

Independent tests of the operator's tools and of clients' histories found these.

**Causes.** Only the command fenced seats, so a seat on a server that was down kept its chosen lease. And an evicted client still told the wardens of its close, which began its groups' keep times anew.

**Fix.** The leader fences the seats of evicted clients, in each new session and after each eviction. An evicted client says no farewell, and no silent server hides it. The cost is two READs of the seats each time.

**Tests.** `groups/eviction-beside-a-silent-server` and `an_evicted_members_close_begins_no_keep_time`.

**What we did not change.** In one seed, an evicted client [got pages from its reserve](runs/a-million-seeds.md) 31 us after a pause of 2 s. It had not yet been able to read the map, from when the promised 1.5 s count, and its pages are not reclaimed for a lease.
