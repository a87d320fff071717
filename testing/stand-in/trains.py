"""Idle clients on the real RDMA transport must keep their leases in trains of 2 s pauses.

    STAND_IN_ROUND_TRIP_US=20000 scripts/stand-in python3 testing/stand-in/trains.py keelring-lab

A client runs for 10 ms between two pauses, which is too short for a new session. The clients' ticks are spread
out, so about five trains begin in the last 25 ms before a renewal. The lab's own pauses are not timed finely enough.
One more client is paused for longer than its lease, to show that a lost lease would be counted.
"""

import json
import os
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

CLIENTS = 96
SETTINGS = f"""idle_s=24 warm_up_s=0 seconds=1 pool.servers=1 pool.lease_s=4
    pool.held_share=0.1 pool.seats=256 pool.rdma={{}}
    clients.count={CLIENTS} clients.threads=1 load.pages_per_s=1000 load.run=1 load.sizes={{1=1}} data.token_share=0"""


def clients(lab: int) -> list[int]:
    lists = Path(f"/proc/{lab}/task").glob("*/children")
    children = [int(child) for path in lists for child in path.read_text().split()]
    agents = [child for child in children if b"bench-agent" in Path(f"/proc/{child}/cmdline").read_bytes()]
    return agents[1:]  # The warden starts first.


def train(number: int, process: int) -> None:
    # No two clients run at once.
    time.sleep(number * 0.02)
    for _ in range(5 if number else 1):
        os.kill(process, signal.SIGSTOP)
        time.sleep(2 if number else 6)
        os.kill(process, signal.SIGCONT)
        time.sleep(0.01)


def main() -> None:
    command = [sys.argv[1], "bench", "--json", *(f"--set={setting}" for setting in SETTINGS.split())]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as lab:
        time.sleep(2)
        while lab.poll() is None and len(clients(lab.pid)) < CLIENTS:
            time.sleep(0.5)
        time.sleep(4)
        with ThreadPoolExecutor(CLIENTS) as threads:
            list(threads.map(train, range(CLIENTS), clients(lab.pid)))
        report = json.loads(lab.communicate()[0])
    found = {kind: count for kind, count in report["violations"].items() if count}
    if found != {"evicted": 1} or report["excused"]["evictions"]:
        sys.exit(f"exactly one client should have lost its lease: {found} {report['excused']} {report['findings']}")


main()
