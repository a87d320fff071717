"""A cold start needs no `warden remove` for a warden that has been replaced.

A node and a warden go down, and a new warden takes that one's place. The node returns during the wardens' restart.
Its map still lists the replaced warden, and the cold start must not wait for that one.

Each list has an epoch. See journal/880-a-fixed-list-of-wardens.md.
Control: the node keeps running.
"""

import signal

from _pool import CONTROL, Pool, main, sleep_until


def test() -> tuple[bool, str]:
    pool = Pool(3, size="16MiB", wardens=3)
    if not CONTROL:
        pool.stop(pool.nodes[2], signal.SIGTERM)
    pool.stop(pool.wardens.pop(0))
    pool.warden_at[3] = pool.address()
    pool.must("warden", "move", pool.warden_at[0], pool.warden_at[3])
    pool.start_warden(3)
    assert sleep_until(lambda: pool.health(3)[0] == 0 and "lists no warden" in pool.health(0)[1], 40)
    for warden in pool.wardens.values():
        pool.stop(warden, signal.SIGTERM)
    if not CONTROL:
        pool.start_node(2)
    for number in 1, 2, 3:
        pool.start_warden(number)
    leads = sleep_until(lambda: pool.health(1)[0] == 0, 15)
    return not leads, pool.health(1)[1]


main(test)
