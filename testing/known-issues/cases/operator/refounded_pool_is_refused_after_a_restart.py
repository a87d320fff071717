"""Promise: restarting a node costs only time.

A pool is founded anew on other paths while its warden is away, and its nodes restart. The warden then decides nothing.

Cause: such regions look like those of an older pool (journal/bug-draining-server-stopped-all-joins.md).
Control: the new nodes do not restart.
"""

from _pool import *


def test() -> tuple[bool, str]:
    pool = Pool(2, size="32MiB")

    def restart() -> None:
        for node in pool.nodes.values():
            pool.stop(node)
        for node in pool.nodes:
            pool.start_node(node, region=pool.dir / f"new{node}")

    pool.must("limit", 7)
    pool.wardens[0].send_signal(signal.SIGSTOP)
    restart()
    pool.must("format", "--seats", 64, "--force")
    if not CONTROL:
        restart()
    pool.wardens[0].send_signal(signal.SIGCONT)
    sleep_until(lambda: pool.run("limit", 8)[0] == 0, 25, 1)
    code, said = pool.run("limit", 8)
    return code != 0, f"a new limit gives: {said}"


main(test)
