# Many groups that expired together did not end under a narrow watcher

**Who found it.** An independent tester of the fixes for groups.

**How it showed.** The only watcher had 1 Mbit/s, and the member of 2,000 groups died. In the simulator, about half of those groups were still live after five minutes. At 125 kbit/s, none of 300 had ended by then.

**The causes.** A watcher reads an entry's record before it ends the entry. It read up to 1,024 records with one list, and its next scan waited behind those. That slow scan passed for an outage, after which the watcher reads the records again.

An ender also renewed the words of its groups at every tick. At 125 kbit/s, that left no room for giving their pages back.

**The fix.** A watcher reads only as many records at a time as its link carries quickly, and clears each lot at once. On a narrow link, an ender renews less often the more groups it has. The rules for ending a group are the same.

**The test** is `run_expiring` in `suites/groups/far_members.rs`. In two of its four runs the watcher is a client, which must keep its own lease and group.

**The cost.** Other watchers may repeat the work of an ender on a narrow link.

## What is still open

Such groups now end, but late. The last of 2,000 takes about three minutes at 1 Mbit/s, and the last of 300 takes five to eight at 125 kbit/s. Seed 2000000300 of `groups` shows that, among the known issues.

Their records alone take over 5 s to cross such a link. A watcher also ends at most 64 groups in a scan there, and reads the whole parcel table for each lot, which is 128 KiB in this test.
