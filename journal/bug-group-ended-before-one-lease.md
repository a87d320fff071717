# A group ended before one lease

An independent test of parcels found it. With `format --lease-s 30`, a parcel was gone 4.4 s after its group's last member had left. It took no fault.

**Cause.** The wardens raised a keep time to the constant `LEASE`, and not to the pool's lease.

**Fix.** They raise it to the longest lease that their log has for a server, at each join and before each tick.
Two drafts raised it only in the leader's answer to a join. That misses a group from an older log or pool, and one that is older than a server with a longer lease.
A client's own lease does not count. It says for how long that client stays a member, and an eviction must still free its groups soon.

**The same mistake elsewhere.** We read every other use of the constant, and found none. They bound a geometry from below, or space out checks and retries.
`restore_name` only checks more often than it must. A repair waits for quarantined slots, and for no lease, since it runs only while no client has a seat.

**Cost.** In such a pool, a group's pages come back later.

**Tests.** The play `groups/long-lease`, and `a_server_with_a_longer_lease_lengthens_the_keep_times_of_older_groups`. Each has a planted bug that is the old behaviour.
