# Many groups that expired together did not end under a narrow watcher

**Who found it.** An independent tester of the fixes for groups.

**How it showed.** The only watcher had 1 Mbit/s, and the member of 2,000 groups died. In the simulator, about half of those groups were still live after five minutes. At 125 kbit/s, none of 300 had ended by then.

**The cause.** A watcher reads an entry's record before it ends the entry. It read up to 1,024 records with one list, and its next scan waited behind those. That slow scan passed for an outage, after which the watcher reads the records again.

**The fix.** A watcher reads only as many records at a time as its link carries quickly, and clears each lot at once. The rules for ending a group are the same.

**The test** is `run_expiring` in `suites/groups/far_members.rs`. In two of its four runs the watcher is a client, which must keep its own lease and group.

**The cost.** On a narrow link, the records take more round trips.

## What is still open

Such groups now end, but late. The last of 2,000 takes about three minutes at 1 Mbit/s, and the last of 300 up to ten at 125 kbit/s. Seed 2000000300 of `groups` shows that, among the known issues.

Their records alone take over 5 s to cross such a link. A watcher also ends at most 64 groups in a scan there, and reads the whole parcel table for each lot, which is 128 KiB in this test. We also let an ender on such a link renew its words less often, but no test needed that, so we took it out.
