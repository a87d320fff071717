# A free during a drain never ended

**Who found it.** The history check saw it once. The work on the mover then met it in the simulator, whose trace showed the cause.

**How it showed.** A free waited for its whole deadline, and gave `Unreachable` for a draining server that answered.

**The cause.** The freer had marked the root, and was freeing the leaves on other servers. It gave up its empty seat on the draining server. The mover then moved the marked root, and left that server empty. The root's free waited for a seat, and no driver takes one on an empty server that drains.

**The fix.** A free that waits without a lease on a server that drains or was removed asks, once a tick, whether that server has any part. If not, the call looks for its parts again, as after any other move.

**The cost.** None while a server is active, or the freer has a seat there.

**The test** is the scene `gone/free-behind-a-drain`, which catches `free-awaits-a-seat-on-an-empty-server`.
