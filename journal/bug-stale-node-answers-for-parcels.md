# A restarted node answered for parcels before it had caught up

**How it showed.** An independent reviewer restarted a node that had been removed by force, or started a node on its earlier region, while the other servers were paused. A new client's free succeeded, although the parcel was still there. A join gave a group that had been closed.

**Cause.** Only a new seat waited for the node to [catch up](../docs/wardens.md#a-restarted-node-catches-up). Joins, lists and the lookups of a free need no seat, and used any session.

**Fix.** All calls on groups and parcels take such a node for silent, unless the client resumes a seat there.

**Test.** `ask_a_node_that_has_not_caught_up` in the simulator's suite `foundings`, with the planted bug `parcels-believe-a-stale-node`.

**Cost.** While a restarted node cannot catch up, a new client gets `Busy(Unreachable)` from these calls, as it did from grabs.

## A client with an old lease

A client that resumed its seat on such a node was still told that a live parcel was gone, and its free succeeded. It can still read and seal there. But its surveys now count the node as silent, and it calls no part gone until the node has caught up. A node that was only paused does not know of its removal, and needed [another fix](bug-paused-node-denied-its-successors-parcels.md).

The test is `ask_a_node_that_is_behind` in the suite `groups`, which failed before this fix. The cost is that no job can be joined through a restarted node while all other servers are silent. A read that finds its parcel gone also asks the client's background thread.

## `Unreachable` in place of `Gone`

[The check of 688eb8f](runs/history-check-of-688eb8f.md) met this cost. A read of an ended group's parcel got `Busy(Unreachable)` from the only node that had come back, and `Gone` once the others had.
The promises allow that. Promise 6 lets a read give an error, and forbids only a false `Gone`. Promise 5 has the *other* servers keep serving, and lets a restarted node wait until it has caught up.
That node cannot know whether it was replaced while it was down, in which case the parcel may live on its successor. `ask_a_node_that_is_behind` sets this scene, and demands that the answer is not `Gone`.
