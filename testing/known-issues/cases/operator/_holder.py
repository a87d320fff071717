"""A client in a process of its own, which only holds pages."""

import subprocess
import sys

from _pool import Pool

PROGRAM = """
import keelring, sys, time
client = keelring.Client(sys.argv[1], name="holder")
pages = client.grab(int(sys.argv[2]), timeout=10)
print(flush=True)
time.sleep(999)
"""


def start_holder(pool: Pool, pages: int) -> subprocess.Popen[bytes]:
    holder = subprocess.Popen([sys.executable, "-c", PROGRAM, pool.file, str(pages)], stdout=subprocess.PIPE)
    pool.children.append(holder)
    assert holder.stdout and holder.stdout.readline()
    return holder


def pages_of_the_holder(status: str) -> tuple[bool, str]:
    """Whether this output of `status --all` still lists it, and what it says."""
    rows = [row for row in status.splitlines() if row.startswith("holder")]
    return bool(rows), f"the dead client still has its pages: {rows}" if rows else "the pages are back"
