# A slow disk kept a restarted warden out

**Found by** an independent test of the wardens, just after the fix that made a stalling voter lose its vote.

**How it showed.** One follower's disk stalled for 6 s, worked for 0.5 s, and so on. The other follower was restarted. The three then had no leader for as long as the stalls went on.

**Cause.** After an overdue sync, a warden answered nobody until a prompt sync more than a second later. That lets a standby replace it. But the restarted warden's admission needed its vote.

**Fix.** Between stalls, such a warden votes and stores entries. It still does not lead, and does not count as up while it has a leader. Without one it gives its status, which a cold start needs. Raft acknowledges only what is on the disk, so that is safe.

**Cost.** None is known. Decisions that need the slow voter wait for its stalls.

**Test.** `a_voter_whose_disk_keeps_stalling_lets_restarted_wardens_in`, with the planted bug `slow-voter-never-votes`.
