"""Runs errands.toml, and makes each client lose a packet every 2 s while the other faults strike.

    scripts/stand-in python3 testing/stand-in/errands.py keelring-lab

A loss cuts a queue pair off for 537 ms, and the checker is not told of it. So the losses end before the probe and
the drain, which time the returns of clients that reach their servers.
`STAND_IN_LOSS` would go on, and strike the format too.
"""

import contextlib
import os
import re
import signal
import subprocess
import sys
import time
from pathlib import Path

LOSE_A_PACKET = signal.SIGRTMAX - 1
ROUNDS = 10


def strike(lab: int) -> int:
    """Signals the lab's clients that have loaded the stand-in, and counts them."""
    struck = 0
    for path in Path(f"/proc/{lab}/task").glob("*/children"):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            for child in path.read_text().split():
                caught = int(re.findall(r"SigCgt:\s*(\w+)", Path(f"/proc/{child}/status").read_text())[0], 16)
                if caught >> (LOSE_A_PACKET - 1) & 1 and b"bench-agent" in Path(f"/proc/{child}/cmdline").read_bytes():
                    os.kill(int(child), LOSE_A_PACKET)
                    struck += 1
    return struck


def main() -> None:
    with subprocess.Popen([sys.argv[1], "bench", Path(__file__).with_suffix(".toml"), *sys.argv[2:]]) as lab:
        while lab.poll() is None and not strike(lab.pid):
            time.sleep(0.5)
        losses = 0
        for _ in range(ROUNDS):
            time.sleep(2)
            losses += strike(lab.pid)
    print(f"{losses} losses were asked for")
    sys.exit(lab.returncode or losses < 5 * ROUNDS)


main()
