# The stand-in's node could meet a guard's port

**Found by** reading how each test chooses its ports. It never showed.

**Cause.** The check `ports` starts a node on every address, at a port from 20000 to 29999. The guards that run beside it take such ports too, each on a loopback address of its own. With some fifty of them in use, about one run in 200 would find its port taken.

**Fix.** That node takes a port from 10000 to 19999, which no other test uses outside a network namespace of its own.

**Cost.** None.

**Tests.** None shows the collision. `scripts/test stand-in` runs the check.
