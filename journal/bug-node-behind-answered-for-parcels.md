# A node that had not caught up answered for groups and parcels

**How it showed.** An independent check restarted a node that had been removed by force, or started one on an earlier region, while the other servers were paused. A free then succeeded and freed nothing, and a join gave a group that had been closed. A client with an old lease there was told that a live parcel was gone.

**The cause.** Only the taking of a new seat waited for the node to catch up. Calls on groups and parcels used any session.

**The fix.** A client without a seat on such a node does not use it for these calls. One with a seat can still read and seal there. But its surveys count the node as silent, and it calls no part gone until the node has caught up. A node that was only paused does not know of its removal, and [must be stopped](../docs/promises.md#what-can-lose-data).

**The test.** `ask_a_node_that_is_behind` in the simulator's suite `groups` failed before the fix, with and without a seat.

**The cost.** A job cannot be joined through a restarted node while all other servers are silent. A read that finds its parcel gone also asks the client's background thread.
