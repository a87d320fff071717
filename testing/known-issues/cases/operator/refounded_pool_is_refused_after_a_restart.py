"""Promise: restarting a node costs only time.

All nodes move to other paths while their warden is away. They are formatted there, and restart. The warden must decide.

Such regions cannot pass for those of an older pool, because no format succeeds without the warden.
Control: the new nodes do not restart.
"""

import signal

from _pool import CONTROL, Pool, main, sleep_until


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
    if pool.run("format", "--seats", 64, "--lease-s", 30, "--force")[0] == 0:
        return True, "a format has succeeded without the warden"
    pool.wardens[0].send_signal(signal.SIGCONT)
    pool.must("format", "--seats", 64, "--lease-s", 30, "--force")
    pool.wardens[0].send_signal(signal.SIGSTOP)
    if not CONTROL:
        restart()
    pool.wardens[0].send_signal(signal.SIGCONT)
    sleep_until(lambda: pool.run("limit", 8)[0] == 0, 25, 1)
    code, said = pool.run("limit", 8)
    return code != 0, f"a new limit gives: {said}"


main(test)
