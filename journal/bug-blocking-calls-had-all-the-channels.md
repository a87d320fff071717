# Submitted transfers failed while blocking calls had all the channels

**Found** as the remainder of [an earlier fix](bug-idle-channels-keep-new-ones-out.md). At a crowded node, a submitted transfer gave `Unreachable` although blocking calls worked. The reverse happened too.

**Cause.** Such a node gives a session two channels of a class. The client has one pool of channels for blocking calls and one for submitted transfers, and whichever came first could take both.

**Fix.** Where a pipeline would give up because it can open no channel, it turns to the other pool if that has a working one. The I/O thread now queues for a slot when it has nothing else to wait for, since polling never overtakes a queue.

**Rejected.** Turning at the first refusal would be quicker, but would change what every passing reset does.

**Cost.** Such a blocking call, or the first of a burst of submitted transfers, first tries for about 0.25 s. While the I/O thread queues, it can see a new job 50 ms late.

**Still open.** A session that gets no channel of a class at all cannot move that class. An I/O thread that is always busy with one class does not queue for the other, whose transfers can then time out. The simulator's pipelines have no second pool.

**Test.** `blocking_and_submitted_transfers_share_the_only_channel_that_a_node_gives`, with the planted bug `pools-share-no-channel`.
