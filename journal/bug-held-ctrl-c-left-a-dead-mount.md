# A held Ctrl-C left a dead mount

**Found by** an independent test of the clients, in 35 of 150 stops of `scratch`.

**Cause.** The terminal signals the whole process group, so the next SIGINT ended `umount`.

**Fix.** Each such program gets its own group, and runs again if it was struck before that.

**Cost.** None.

**Test.** `ctrl_c_may_be_held_down`.
