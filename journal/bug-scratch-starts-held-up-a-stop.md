# Waiting starts of `scratch` failed a neighbour's stop

**Found by** an independent test of [an earlier fix](bug-scratch-waited-for-ever.md). Eight starts waited in a full pool, and a stop in the same parent directory gave up after a minute, with its mounts left behind.

**Cause.** A start locked its whole parent while it waited for pages. The earlier fix only shortened that wait to 20 s, and such waits add up.

**Fix.** Each name locks its own byte of the parent, so neighbours share nothing.

**Cost.** None.

**Test.** `a_start_that_hangs_does_not_hold_up_a_neighbours_stop`.
