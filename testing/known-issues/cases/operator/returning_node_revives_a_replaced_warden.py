"""A cold start needs no `warden remove` for a warden that a standby has replaced.

A node and a voter go down, and a standby replaces the voter. The node returns during the wardens' restart.
The cold start then waits for the replaced warden.

Cause: no roll says how old it is (journal/bug-returning-node-undid-a-strike.md).
Control: the node keeps running.
"""

from _pool import *


def test() -> tuple[bool, str]:
    pool = Pool(3, size="16MiB", wardens=3)
    pool.start_warden(3)
    assert sleep_until(lambda: pool.health(3)[0] == 0, 20)
    if not CONTROL:
        pool.stop(pool.nodes[2], signal.SIGTERM)
    pool.stop(pool.wardens.pop(0))
    assert sleep_until(lambda: "list no warden" in pool.health(0)[1], 40)
    for warden in pool.wardens.values():
        pool.stop(warden, signal.SIGTERM)
    if not CONTROL:
        pool.start_node(2)
    for number in 1, 2, 3:
        pool.start_warden(number)
    leads = sleep_until(lambda: pool.health(1)[0] == 0, 15)
    return not leads, pool.health(1)[1]


main(test)
