# A brief pause of a server could end a group within its keep time

**Who found it.** An independent tester of groups, on commit ea04bdd8.

**How it showed.** Server 0 was paused for 1.1 to 1.3 s. A job joined without it, marked its entry on server 1, and left. Server 1 then failed before the mark was passed on.
The parcel on the healthy server 0 went 7 to 8 s later, although the keep time was 20 s.

**The cause.** A watcher ends an entry without hearing the other servers if its own server has answered for a whole keep time, because no join can then have missed that server.
But a join could miss a server in three ways that the watcher took for good service.

1. A joiner gives a server up after 1 s. A watcher started over only with a new session, or after 2.9 s between two scans.
2. After 0.7 s without a reply, a client checks the server's age again, and a join took the server for silent meanwhile. A pause of 0.3 s can cause that, and can fall between two scans.
3. A watcher may be back sooner than a joiner is. The tester found this by reading.

**The fix.**

1. A watcher starts over after a stalled scan, and after any gap of over 0.7 s and a round trip. The exception for watchers that are always held up is gone.
2. A join that has missed an entry waits for up to 2 s for a server whose age is being checked.
3. The server must have answered for 2 s longer than the keep time.

We did not remove the rule itself. Without it, one dead server would keep every group on the other servers from ending.

**The tests** are `join_in_a_pause` and `join_after_a_return`, in `pauses.rs`. Their planted bugs are
`brief-pause-counts-as-service`, `join-skips-a-lapsed-server` and `members-return-at-once`.

**The cost.** A group [whose time is up while another server is silent](bug-end-waits-for-a-silent-server.md) can end 2 s later than before. It also waits for a keep time after any hiccup of its own server.
While such hiccups keep coming, it ends only when the other server answers. A join can take 2 s longer.

## Servers with different leases

**Who found it.** The same tester, by reading.

**The cause.** A joiner did not record a keep time that was within the lease of the first server that answered, since every entry lasts for a lease. But a silent server may have a shorter lease.
The join succeeded, and that server's entry ended on its old time.

**The fix.** A joiner counts only on the shortest lease that any server can have, which is 4 s.

**The test** is `join_beside_a_longer_lease`, and its planted bug is `one-lease-stands-for-all`.

**The cost.** In a pool with long leases, the first join that asks for over 4 s needs every server that has the group, as any longer keep time does.

## A watcher took its own work for an outage

A further independent tester found that a warden on 1 Mbit/s then ended no group at all beside 2,000 idle ones. Its own list of CASes, which aged those groups, made a gap between two scans.
On a narrow link a scan now changes at most 64 entries, and ageing comes last. There the gap is also measured between any two replies, since a scan alone can take that long. The test is `end_beside_idle_groups`.
