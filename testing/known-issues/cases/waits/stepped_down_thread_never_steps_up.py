"""Promise 4: a returned page can be grabbed within 1 s, and a client that keeps asking gets a page within 5 s.

Trigger: a client holds a few pages on each of 100 servers, and most of the pool is free. Then 250 other programs
overload its core. See journal/bug-background-threads-starved-the-workers.md.

With --control the other programs never run.
"""

import os
import subprocess
import time

from _pool import CONTROL, Pool, main
from _workers import Worker, totals

SERVERS, HOGS = 100, 250


def test() -> tuple[bool, str]:
    quiet, busy = sorted(os.sched_getaffinity(0))[:2]
    os.sched_setaffinity(0, [quiet])
    pool = Pool(SERVERS, "22MiB", flags=("--seats", 64, "--lease-s", 30))
    client = Worker(pool, core=busy)
    if client.nice() != -20:
        raise RuntimeError("this needs CAP_SYS_NICE")
    held = client.ask("fill 10000000 1000")
    client.ask(f"give {held * 9 // 10} -1")
    spin = ["taskset", "-c", str(busy), "sh", "-c", "read x; while :; do :; done"]
    hogs = [subprocess.Popen(spin, stdin=subprocess.PIPE) for _ in range(0 if CONTROL else HOGS)]
    pool.children += hogs
    client.ask("set 500 1000 5000 50 0")
    time.sleep(1)
    for hog in hogs:
        hog.stdin.close()
    time.sleep(8)
    totals([client])
    time.sleep(10)
    seen, nice = totals([client]), client.nice()
    refused = seen["busy"] + seen["empty"]
    return refused > 0.01 * seen["ok"] or seen["lost"] > 0, (
        f"with 90% of the pool free, {refused} of {refused + seen['ok']} grabs were refused, for up to "
        f"{seen['longest']} ms on end; {seen['lost']} leases were lost, and the thread's nice value is {nice}"
    )


main(test)
