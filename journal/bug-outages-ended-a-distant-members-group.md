# Repeated outages ended the group of a distant member

**Who found it.** An independent tester of groups, and the independent check of histories, each on commit ea04bdd8.

**How it showed.** A member was 0.3 to 0.5 s away, and a warden was near. After a few restarts of the node, 1.5 to 3 s apart, the member's parcel was gone, although its lease had survived.
With pauses of the node in place of restarts, it lost its lease too, even from 50 ms away.

**The cause.** There were two.

1. [The allowance for a holder's distance](bug-restarts-evict-a-distant-client.md) covered seats, and not groups. Every session of over a second counted against a group in full, although the member could not come back in it.
2. That allowance began again only with a new session. A near watcher's session survives a pause of about a second, which ends the session of a more distant client.

**The fix.** A scan that takes 0.5 s longer than the watcher's quickest now counts as an outage, for seats and for groups. So does any scan of 0.5 s while the node says that it is behind, and such an outage lasts until the node stops saying so. Comparing it with the scan before it was not enough, because every scan may meet a pause.
After any outage, a watcher neither ages nor ends a live entry until sixteen round trips of the farthest client have passed. If another outage comes first, it forgets what it has counted.
A watcher that does not read every seat cannot know the farthest client, and takes it to be 0.5 s away.

**The tests.** `outlast_restarts` and `outlast_pauses`, in [`far_members.rs`](../testing/sim/src/suites/groups/far_members.rs). Their planted bugs are `restarts-end-a-distant-members-group`,
`brief-sessions-add-up-against-a-group`, `unseen-members-are-near` and `stall-is-no-outage`.

**The cost.** A group whose time is up just after an outage ends up to 8 s after that outage if a client is 0.5 s away, or if the fleet is large and has no warden. While outages keep coming more often than that, it does not end.
A stalled scan also puts the reclaim of a dead client off by up to ten of its round trips, and while all scans are that slow, a client that was over 20 ms away is not reclaimed.
