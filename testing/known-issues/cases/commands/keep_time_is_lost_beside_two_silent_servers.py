"""Promise: if members choose different keep times, the longest counts, and `recover` keeps all parcels and settings.

Trigger: a group's only server and one other fall silent, and a member joins at once with a longer keep time. The warden
then loses its log. See journal/bug-rebuild-forgot-a-longer-keep-time.md.

Control: the other server keeps running.
"""

import os
import signal
import time

from _pool import CONTROL, Client, Pool, main, note


def test() -> tuple[bool, str]:
    pool = Pool(5, size="32MiB", wardens=1, flags=("--seats", 16))
    job = Client(pool, timeout=10)
    for server in range(1, 5):
        pool.must("server", "drain", server)
    time.sleep(2)
    ref = job.must("put", job.must("join", "job", 5), "key", 1000, 1)
    for server in range(1, 5):
        pool.must("server", "add", pool.at[server])
    second, silent = Client(pool, "second", timeout=10), (0,) if CONTROL else (0, 1)
    time.sleep(3)
    for server in silent:
        pool.nodes[server].send_signal(signal.SIGSTOP)
    time.sleep(float(os.environ.get("DELAY_S", 0)))
    second.must("join", "job", 3600)
    time.sleep(float(os.environ.get("OUTAGE_S", 0)))
    job.kill(), second.kill(), pool.stop(pool.wardens[0]), pool.wipe_warden(0)
    for server in silent:
        pool.stop(pool.nodes[server]), pool.start_node(server)
    pool.start_warden(0), time.sleep(3), pool.must("recover")
    note(left := [(it["left_s"], it["servers"]) for it in pool.status()["groups"]])
    time.sleep(75)
    got = Client(pool, "later").patiently("read", ref, "key")[:2]
    return got != ("OK", "right"), f"after `recover` the group had {left}, and 75 s later a read gave {got}"


main(test)
