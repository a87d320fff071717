"""Promise 1: no page has two holders.

Trigger: a node's memory goes back to an earlier state, and nothing reports that. The only holder is paused, within its
lease, and so cannot notice. Five seconds later a second client asks for all pages.
See journal/bug-restore-that-nobody-reports.md.

The script stands in for the hypervisor. It pauses the node, and saves or restores its region together with its counts
of changes.

Control: the node is only paused.
"""

import ctypes
import mmap
import os
import signal
import time
from pathlib import Path

import keelring
from _data import Holder
from _pool import CONTROL, Pool, main


def memory_of(pool: Pool) -> list[memoryview]:
    """The node's region, the files beside it, and its System V segments."""
    libc = ctypes.CDLL(None)
    libc.shmat.restype = ctypes.c_void_p
    rows = map(str.split, Path("/proc/sysvipc/shm").read_text().splitlines()[1:])
    ours = [row for row in rows if row[4] == str(pool.nodes[0].pid)]
    segments = [(ctypes.c_char * int(row[3])).from_address(libc.shmat(int(row[1]), None, 0)) for row in ours]
    files = [mmap.mmap(os.open(it, os.O_RDWR), 0) for it in pool.dir.glob("region0*") if it.stat().st_size]
    return [memoryview(it).cast("B") for it in files + segments]


def pause(pool: Pool) -> None:
    pool.nodes[0].send_signal(signal.SIGSTOP)
    os.waitpid(pool.nodes[0].pid, os.WUNTRACED)


def test() -> tuple[bool, str]:
    pool = Pool(1, size="32MiB", wardens=1, flags=("--seats", 16, "--lease-s", 120))
    first, memory, pages = Holder(pool, "first"), memory_of(pool), pool.status()["servers"][0]["pages"]
    first.ask("fill 1")
    pause(pool)
    snapshot = list(map(bytes, memory))
    pool.nodes[0].send_signal(signal.SIGCONT)
    held = first.ask(f"fill {pages * 3 // 4}")
    time.sleep(3)
    first.child.send_signal(signal.SIGSTOP)
    pause(pool)
    if not CONTROL:
        for now, earlier in zip(memory, snapshot, strict=True):
            now[:] = earlier
    pool.nodes[0].send_signal(signal.SIGCONT)
    # In steps, so that a stall of the machine uses up only one.
    for _ in range(50):
        time.sleep(0.1)
    try:
        keelring.Client(pool.file).close()
    except keelring.KeelringError as error:
        if CONTROL or "back in time" not in str(error):
            raise
        return False, f"a second client is refused: {error}"
    twice = max(0, held + Holder(pool, "second").ask(f"fill {pages}") - pages)
    return twice > 0, f"at least {twice} of the server's {pages} pages have two holders"


main(test)
