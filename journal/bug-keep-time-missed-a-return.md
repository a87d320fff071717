# A keep time missed its member's return

An independent check of clients' histories found it. A member was paused for 22 s of a keep time of 30 s. While the warden was cut off, it woke, sealed parcels and exited. Its group was gone 15 s later.

**Cause.** The countdown only stood still while the leader was blind. Only a cold start allowed for a member that had come and gone unseen.

**Fix.** An absence begins anew after any gap in the watch: a change of leader, a leader that stalls or reaches under half of the servers, or the silence of a server on which the group has a share.
Looking for the member's traces in the seats would not do, since the next holder of a seat erases them.
Our first fix began anew after every failover, which `groups/failovers` forbids. So each tick records a digest of all seats' holders, and a leader's gap in which nobody took a seat costs nothing.

**Cost.** Each other gap can add up to five minutes to the life of a dead job's group, or a whole keep time if it comes as that ends.

**What was left,** until [servers counted comebacks](bug-woken-member-lost-its-group.md). After five minutes of absence, only a gap in the last 4 s of the keep time counts. If a member comes back so late, and stops again within one earlier gap, its keep time goes on.
Were every gap to count, one failover a week would keep a group of seven days for ever.

**Test.** `groups/unseen-return`, with the planted bug `absence-outlasts-a-gap`.
