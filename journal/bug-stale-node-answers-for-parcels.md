# A restarted node answered for parcels before it had caught up

**How it showed.** An independent reviewer restarted a node that had been removed by force, or started a node on its earlier region, while the other servers were paused. A new client's free succeeded, although the parcel was still there. A join gave a group that had been closed.

**Cause.** Only a new seat waited for the node to [catch up](../docs/protocol.md#a-restarted-node-catches-up). Joins, lists and the lookups of a free need no seat, and used any session.

**Fix.** All calls on groups and parcels take such a node for silent, unless the client resumes a seat there.

**Test.** `ask_a_node_that_has_not_caught_up` in the simulator's suite `foundings`, with the planted bug `parcels-believe-a-stale-node`.

**Cost.** While a restarted node cannot catch up, a new client gets `Busy(Unreachable)` from these calls, as it did from grabs.

## A client with an old lease

A client that resumed its seat on such a node was still told that a live parcel was gone, and its free succeeded. It can still read and seal there. But its surveys now count the node as silent, and it calls no part gone until the node has caught up. A node that was only paused does not know of its removal, and needed [another fix](bug-paused-node-denied-its-successors-parcels.md).

The test is `ask_a_node_that_is_behind` in the suite `groups`, which failed before this fix. The cost is that no job can be joined through a restarted node while all other servers are silent. A read that finds its parcel gone also asks the client's background thread.
