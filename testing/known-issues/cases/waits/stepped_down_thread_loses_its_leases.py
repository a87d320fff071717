"""Promise 2: a client never loses a lease by being busy.

Trigger: a client holds pages on 100 servers, with a lease of 4 s. Then 60 other programs of nice -15 overload its core,
which three more clients share at first. See journal/bug-background-threads-starved-the-workers.md.

With --control the other programs never run.
"""

import os
import subprocess
import time

from _pool import CONTROL, Pool, main
from _workers import Worker, ask_all, totals

SERVERS, HOGS, CROWD = 100, 60, 3


def test() -> tuple[bool, str]:
    quiet, busy = sorted(os.sched_getaffinity(0))[:2]
    os.sched_setaffinity(0, [quiet])
    pool = Pool(SERVERS, "22MiB", flags=("--seats", 64, "--lease-s", 4))
    client = Worker(pool, core=busy)
    crowd = [Worker(pool, core=busy) for _ in range(CROWD)]
    if client.nice() != -20:
        raise RuntimeError("this needs CAP_SYS_NICE")
    held = client.ask("fill 10000000 1000")
    client.ask(f"give {held * 9 // 10} -1")
    spin = ["nice", "-n", "-15", "taskset", "-c", str(busy), "sh", "-c", "read x; while :; do :; done"]
    hogs = [subprocess.Popen(spin, stdin=subprocess.PIPE) for _ in range(0 if CONTROL else HOGS)]
    pool.children += hogs
    ask_all([client, *crowd], "set 500 1000 5000 50 0")
    time.sleep(1)
    for hog in hogs:
        hog.stdin.close()
    time.sleep(4)
    for other in crowd:
        other.child.kill()
    time.sleep(4)
    totals([client])
    time.sleep(26)
    seen, nice = totals([client]), client.nice()
    refused = seen["busy"] + seen["empty"]
    return seen["lost"] > 0, (
        f"with 90% of the pool free, {refused} of {refused + seen['ok']} grabs were refused, for up to "
        f"{seen['longest']} ms on end; {seen['lost']} leases were lost, and the thread's nice value is {nice}"
    )


main(test)
