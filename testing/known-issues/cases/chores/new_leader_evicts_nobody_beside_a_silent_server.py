"""Promise: a silent minority of the servers stops no command.

Trigger: a pool has had 1,024 evictions, and every server has carried them out. One server of three stops, the warden
restarts, and an operator evicts one more client. See journal/bug-new-leader-evicted-nobody.md.

With --control the warden does not restart.
"""

import subprocess
import sys
import time

import keelring
from _pool import CONTROL, Pool, main

CROWD = """
import keelring, sys, time
pages = [keelring.Client(sys.argv[1], name=sys.argv[2]).grab(1) for _ in range(64)]
print(flush=True)
time.sleep(99)
"""


def test() -> tuple[bool, str]:
    pool = Pool(servers=3, size="512MiB", flags=("--seats", 1200, "--lease-s", 30))
    for turn in range(16):
        crowd = subprocess.Popen([sys.executable, "-c", CROWD, pool.file, f"crowd{turn}"], stdout=subprocess.PIPE)
        pool.children.append(crowd)
        crowd.stdout.readline()
        pool.must("evict", "--all", "--yes", "--no-wait", f"crowd{turn}")
        pool.stop(crowd)
    held = keelring.Client(pool.file, name="last").grab(1)
    time.sleep(10)
    pool.stop(pool.nodes[0])
    if not CONTROL:
        pool.stop(pool.wardens[0]), pool.start_warden(0)
    time.sleep(10)
    code, said = pool.run("evict", "--yes", "--no-wait", "last")
    return code != 0, f"the eviction of a client with {len(held)} page gave {code}: {said}"


main(test)
