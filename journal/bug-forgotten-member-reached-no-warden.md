# A forgotten member that reached no warden lost its group

**Found by** a review of [the fix for sleeping members](bug-forgotten-sleeper-lost-its-group.md), in the simulator.

**How it showed.** The wardens' disks went back to before a join. That member kept renewing its seats, but reached no warden, and its group expired.

**Cause.** Its seats looked like those of a client that has no group.

**Fix.** A member that has seen a new adoption, and gets no reply for 0.9 s, *pleads*: it adds 2^32 to each home's count of comebacks, and repeats that every 0.9 s. The leader then keeps the earlier groups by [placeholders](bug-sleeper-held-up-later-groups.md), until each seat there is lost, or has renewed four times with no further plea. It does the same if a server is silent during the grace, since the member may be pleading there.

The time that a leader had counted while it rebuilt its groups also used the grace up at once. That time is now dropped.

An independent test then found that the grace never ended while every group had a member, since no tick was due. Much later, a new leader beside a silent server still kept the earlier groups. The end of the grace is now committed by itself, which `groups/grace-ends-by-itself` checks.

**A failed attempt.** The first version set a timer beside every request. That shifted `groups/rejoin-unseen` 10, which had no cold start. There a forced format takes 7.4 s and hides the dead member meanwhile, so the group ended 0.2 s past the scene's limit. Only a member that may be forgotten now sets the timer.

**Cost.** A plea does not say whose it is. So after a cold start, one member that reaches no warden keeps all earlier groups, and so does a silent server until it answers or is removed. `doctor` says so, and a close still ends a group. Grabs, returns, puts and reads are unchanged.

**Tests.** `groups/forgotten-member-without-a-warden` and `groups/forgotten-member-behind-a-cut`, each with a planted bug.
