# A deposed leader lowered a server's mark

**Found by** a review of the design, from reading alone. We showed it in the simulator, and did not try on real processes.

**How it showed.** A leader was deposed while the CAS of its mark was on a slow link. Its successor left a later mark. The old leader's CAS lost, and its next one put the earlier mark back. Had the wardens' disks then gone back, a log that lacked confirmed decisions could have passed for proven.

**Cause.** The leader repeated its CAS whenever its log contained the mark that it had found. But a deposed leader's warden goes on applying its successor's entries. The simulator had hidden this, since its deposed leaders' logs stand still.

**Fix.** After a lost CAS the leader chooses its mark anew. That is the latest of a log which contains the mark that was found, so it is never earlier.

**Cost.** None.

**Test.** The scene `groups/mark-never-falls`, which makes the successor's decision and leaves its mark by hand, and lets the deposed leader's log follow. With a real successor the scene showed nothing, probably because a client's request ended the old office first. Its planted bug is the old loop.
