"""Promise 6: a group that all members have left lasts for its keep time.

One server is down, and the warden restarts. A job that then leaves keeps its pages while that server is down.

Cause: a forgotten member might be running there (journal/bug-forgotten-member-reached-no-warden.md).
Control: the warden does not restart.
"""

import signal
import time

import keelring
from _pool import CONTROL, Pool, main, sleep_until


def test() -> tuple[bool, str]:
    pool = Pool(3, size="16MiB")
    with keelring.Client(pool.file) as client:
        group = client.join_group("job", keep=4)
        pool.stop(pool.nodes[2])
        time.sleep(3)
        group.put(b"rows")
        if not CONTROL:
            pool.stop(pool.wardens[0], signal.SIGTERM), pool.start_warden(0)
        time.sleep(8)
    has_ended = sleep_until(lambda: not pool.status()["groups"], 20, 1)
    return not has_ended, f"the finished job's group {'has ended' if has_ended else 'is still there'}"


main(test)
