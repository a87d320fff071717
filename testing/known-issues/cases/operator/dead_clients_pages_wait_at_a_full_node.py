"""Promise 2: a dead client's pages are back within 5 s after its lease expires.

A node has too few files for its clients, which take turns. One client is killed, and its pages come back.

The wardens have seen its end, so it cannot be one that the node keeps waiting.
Control: the node has enough files.
"""

import os
import resource
import subprocess
import sys
import time

from _holder import pages_of_the_holder, start_holder
from _pool import CONTROL, Pool, main

CROWD = """
import contextlib, keelring, sys, time
clients = []
while len(clients) < 12:
    with contextlib.suppress(keelring.KeelringError):
        clients.append(keelring.Client(sys.argv[1]))
time.sleep(999)
"""


def test() -> tuple[bool, str]:
    pool = Pool(1, size="64MiB")
    holder = start_holder(pool, 1000)
    node = pool.nodes[0].pid
    limits = resource.prlimit(node, resource.RLIMIT_NOFILE)
    if not CONTROL:
        resource.prlimit(node, resource.RLIMIT_NOFILE, (len(os.listdir(f"/proc/{node}/fd")) + 3, limits[1]))
    pool.children.append(subprocess.Popen([sys.executable, "-c", CROWD, pool.file]))
    time.sleep(5)
    pool.stop(holder)
    time.sleep(20)
    # This lets `status` in, and a lease takes 4 s more to expire.
    resource.prlimit(node, resource.RLIMIT_NOFILE, limits)
    said = next(said for _, said in (pool.run("status", "--all") for _ in range(9)) if "python" in said)
    return pages_of_the_holder(said)


main(test)
