# A keep time ran out on a node that refused every join

**How it showed.** An independent tester of parcels killed four nodes and a job. Three nodes restarted at once, and the fourth 16 s later. The job tried to join all that time, and was refused. Its keep time of 10 s ran out on the three nodes, and their parcels were lost.

**The cause.** [A node that has not caught up counts as silent for a join](bug-stale-node-answers-for-parcels.md), but watchers counted it as up.

**The fix.** Until a node has caught up, watchers count no time against its live entries, and end none. The time for which they have seen the server answer also begins only then.

**The test** is `wait_for_a_node_to_catch_up` in `suites/groups/outages.rs`. The simulator's wardens now catch nodes up in pools that have groups, as real wardens do, and its checker counts no keep time before then. Three older scripts restart a node beside a silent server, and demand its pages back in time. An operator now vouches for that node in them, and their limits are unchanged.

**The cost.** A group's pages stay on a restarted node for as long as that cannot catch up. The node gives no new lease in that time either.
