# `server confirm` lent a region that was replaced

**How it showed.** An independent tester of the operator's tools formatted server 0 on a new region, paused server 1, and restarted server 0 on its old region. `server confirm 0` succeeded, and the guide allowed it. A client wrote there, and got `LeaseLost` when server 1 resumed.

**The cause.** Only the other servers knew of the later format, and the command is meant for when they are silent.

**The fix.** Before `format` replaces a region that it cannot use, it notes the id of that region's format in the pool file, under `replaced`. `server confirm` refuses a region with such an id. A removal was already noted in the file.

**The test.** `a_region_that_was_replaced_is_not_confirmed_while_the_other_server_is_down` in [`strays.rs`](../crates/cli/tests/commands/strays.rs).

**The cost.** The pool file grows by one id for each such format. If the format then fails and the old region comes back, the id must be deleted by hand before that region can be confirmed. The error says so.

## What no command can know

The command reaches only the old region and its own pool file. The region was away during the format. So nothing tells it from a current one if the format was run with another copy of the file, or by a program through `admin::format`.
The same holds if the format founded the pool anew, since no server could name the old formats then. To refuse in these cases, the command would have to refuse always.
So it now does refuse while any server that could contradict it is silent, and names those servers. Only `--force` overrides that.

## The outcome

The command is gone. [The wardens](380-the-wardens-decide-the-map.md) know each format, and stamp a restarted node by themselves.
