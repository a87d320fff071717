"""Idle clients on the real RDMA transport must keep their leases in trains of 2 s pauses.

    STAND_IN_ROUND_TRIP_US=20000 scripts/stand-in python3 testing/stand-in/trains.py keelring-lab

A client runs for 10 ms between two pauses, which is too short for a new session. The clients' ticks are spread
out, so about five trains begin in the last 25 ms before a renewal. The lab's own pauses are not timed finely enough.
No client pleads, so its session must last.
One more client is paused for longer than the keep-alive, to show that a lost lease would be counted.
"""

import json
import os
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

CLIENTS = 96
RUN_S, STRETCH_S = 0.01, 0.2
SETTINGS = f"""idle_s=24 warm_up_s=0 seconds=1 pool.servers=1 pool.lease_s=4
    pool.held_share=0.1 pool.seats=256 pool.rdma={{}} clients.pleads=false
    clients.count={CLIENTS} clients.threads=1 load.pages_per_s=1000 load.run=1 load.sizes={{1=1}} data.token_share=0"""


def clients(lab: int) -> list[int]:
    lists = Path(f"/proc/{lab}/task").glob("*/children")
    children = [int(child) for path in lists for child in path.read_text().split()]
    agents = [child for child in children if b"bench-agent" in Path(f"/proc/{child}/cmdline").read_bytes()]
    return agents[1:]  # The warden starts first.


def threads_of(process: int) -> tuple[bool, float]:
    """Whether a thread wants a core, and for how many seconds all have had one."""
    wants, ran = False, 0.0
    for task in Path(f"/proc/{process}/task").iterdir():
        with suppress(OSError):
            wants |= (task / "stat").read_text().rpartition(")")[2].split()[0] == "R"
            ran += int((task / "schedstat").read_text().split()[0]) / 1e9
    return wants, ran


def let_run(process: int, stretch_s: float) -> None:
    """A client that is still waiting for a core has not had its run, so that may be stretched by up to so long."""
    _, before = threads_of(process)
    assert before > 0, "this kernel has no schedstat"
    os.kill(process, signal.SIGCONT)
    time.sleep(RUN_S)
    due = time.monotonic()
    while (now := threads_of(process))[0] and now[1] < before + RUN_S and time.monotonic() < due + stretch_s:
        time.sleep(RUN_S / 10)
    if (late := time.monotonic() - due) > RUN_S:
        print(f"a run was stretched by {late * 1e3:.0f} ms")


def train(number: int, process: int) -> None:
    # No two clients run at once.
    time.sleep(number * 0.02)
    for _ in range(5):
        os.kill(process, signal.SIGSTOP)
        time.sleep(2 if number else 3.4)
        let_run(process, STRETCH_S if number else 0)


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
