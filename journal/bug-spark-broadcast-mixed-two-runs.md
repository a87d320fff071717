# One Spark query mixed two runs through a broadcast

**Found by** an independent test of the connectors. After a reboot, `t ANTI JOIN broadcast(t)` on a random source gave 2,000 of 6,000 rows, and not none.

**Cause.** A claim on an output ended with a job that had read all of it. A broadcast or a subquery is such a job, and its result lives on in its query.

**Fix.** That exception is deleted, so only a task's failure ends its claim. Keeping claims until the SQL execution ends would not do, since a frame's next action uses the same broadcast.

**Cost.** If a shuffle has been read and is then lost, and its source gives other rows, the next action on it fails. Its query must be built anew.

**Test.** `scripts/spark check reruns`. It used to demand the fresh start, and now demands that only of an output that nobody has used.
