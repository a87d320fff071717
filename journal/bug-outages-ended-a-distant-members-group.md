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

A second independent tester found two faults in the first version. A new watcher took the node's uptime for time without an outage, so brief watchers still ended the group. And the quickest scan was never forgotten, so nobody was reclaimed on a server that had become 0.5 s slower.
A watcher now counts only its own session, and its quickest scan rises by 1% of the time that passes.

**The tests.** `outlast_restarts`, `outlast_pauses`, `die_after_restarts`, `outlast_resets_among_brief_watchers` and `die_on_a_slow_server`, in `far_members.rs`. Their planted bugs are `restarts-end-a-distant-members-group`,
`brief-sessions-add-up-against-a-group`, `unseen-members-are-near`, `old-node-has-had-no-outage`, `slow-server-stalls-for-ever` and `stall*`.

**The cost.** A group whose time is up just after an outage ends up to 8 s after that outage if a client is 0.5 s away, or if the fleet is large and has no warden. While outages keep coming more often than that, it does not end.
A stalled scan also puts the reclaim of a dead client off by up to ten of its round trips, and by up to 50 s more on a server that has become up to a second slow.
A watcher's first 8 s are such a time too, so brief clients alone end no group in a large fleet, or beside a distant client's seat.
