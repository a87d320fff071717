"""Promise: restarting a node costs only time.

The wardens are stopped for an upgrade, and a node restarts in another IPC namespace. `upgrade` refuses its region.
That happens before the region's format is read, so the present one stands for an earlier one here.

Cause: nobody runs who could tell that region from a restored one (journal/bug-second-stop-keeps-a-node-out.md).
Control: the node keeps its namespace.
"""

import signal

from _pool import CONTROL, Pool, main


def test() -> tuple[bool, str]:
    pool = Pool(1, size="16MiB")
    pool.stop(pool.wardens[0], signal.SIGTERM), pool.stop(pool.nodes[0], signal.SIGTERM)
    pool.start_node(0, prefix=() if CONTROL else ("unshare", "--ipc"))
    code, said = pool.run("upgrade")
    return code != 0, f"upgrade gives: {said}"


main(test)
