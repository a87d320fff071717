# Many groups that ended together never ended

**Who found it.** An independent test of the documented limits.

**How it showed.** Twenty clients with 130,000 groups were killed at once. No group ended and no page came back, and the wardens elected a new leader every few seconds.

**The cause.** One tick ended every group that was due, as one entry of the log with about seven rows for each. The leader decides and encodes an entry on the thread that sends Raft's heartbeats. That took longer than the election timeout, and each new leader began the same entry again.

**The fix.** A decision about keep times changes about 8,192 rows at most.

- A tick ends only so many groups, and begins only so many keep times. The leader ticks again at once while work is left.
- A client that leaves very many groups is taken out of them in several decisions. So is one that is forgotten.
- The places that a server has freed are taken off the record in several decisions. All servers share one allowance for each entry.

**Our first version was too slow.** The leader stayed, but half of the groups were left 16 s after the kill. A profile showed that over a third of its time went into finding the earliest end among all groups, twice a second. It needs to know only whether any end is near, so that search now stops at the first. In one run of that version, 41,395 of the 97,500 groups with parcels were left 14 s after the kill, of which leases and keep times take 8 s.

**The cost.** Nothing changes for fewer than about a thousand groups. More of them end one slice after another, and so later than their keep times say. On four busy cores, which three wardens and eight nodes shared, a follower needed about 5 s of processor time for 130,000 groups, much of it in `malloc`. A group that is overdue can still be joined.

**What still grows with the number of groups.** While keep times run and none is due, the leader reads every group a few times a second. The import of an upgrade, the record of a lost server and a rebuild each write their rows in one entry, because half of such a change would be a wrong answer.

**The tests** are `the_most_groups_expire_together_in_small_decisions` and `a_client_leaves_the_most_groups_in_small_decisions`. Both use 131,072 groups, and count the rows of each entry. They catch two bugs in `testing/planted/expiry.toml`. The allowance that the servers share has no test of its own.
