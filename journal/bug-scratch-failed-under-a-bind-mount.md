# A scratch directory failed under a bind mount

**Found by** an independent comparison of the code with the kernel's manual. After `mount --bind /tmp /tmp`, a start said that something else was mounted over its directory, and left dead mounts that no later start removed.

**Cause.** The kernel repeats a mount in each peer, so the table had each of ours twice. All lines with one path were taken for one stack.

**Fix.** The stack begins at the mount that the path leads to, and follows the parents' ids. Dropping repeated lines would have cured this case, but would still have counted mounts that another hides.

**Cost.** None.

**Test.** `a_directory_beneath_one_that_is_bound_onto_itself_is_mounted_and_cleared`.
