"""Promise 2: a killed process's pages are back in 9 s, whatever the lease.

Trigger: a client's pool file lies on a FUSE file system that stops answering after the client has connected. No signal
ends a request to that file system. The client is killed. See journal/bug-client-read-its-file-unasked.md.

With --control the file system goes on answering.
"""

import ctypes
import os
import struct
import subprocess
import sys
import threading
import time
from pathlib import Path

from _data import HOLDER
from _pool import CONTROL, Pool, main, until

LOOKUP, FORGET, GETATTR, OPEN, READ, RELEASE, FLUSH, INIT, INTERRUPT, BATCH_FORGET = 1, 2, 3, 14, 15, 18, 25, 26, 36, 42


def mount(folder: Path, text: bytes, hangs: threading.Event) -> int:
    """Every name in the folder is a file with this text. Closing the descriptor ends the file system."""
    device = os.open("/dev/fuse", os.O_RDWR)
    options = f"fd={device},rootmode=40000,user_id=0,group_id=0".encode()
    if ctypes.CDLL(None).mount(b"slow", bytes(folder), b"fuse", 0, options):
        raise RuntimeError("the mount failed")

    def attributes(node: int) -> bytes:
        mode = 0o40700 if node == 1 else 0o100600
        return struct.pack("<6Q10I", node, len(text), 1, 0, 0, 0, 0, 0, 0, mode, 1, 0, 0, 0, 4096, 0)

    def serve() -> None:
        while request := os.read(device, 1 << 20):
            _, kind, serial, node = struct.unpack_from("<IIQQ", request)
            if hangs.is_set() or kind in (FORGET, INTERRUPT, BATCH_FORGET):
                continue
            answer = {
                INIT: struct.pack("<4I2HI40x", 7, 31, 0, 0, 0, 0, 4096),
                LOOKUP: struct.pack("<4Q2I", 2, 0, 1, 1, 0, 0) + attributes(2),
                GETATTR: struct.pack("<Q2I", 1, 0, 0) + attributes(node),
                OPEN: bytes(16),
                RELEASE: b"",
                FLUSH: b"",
            }.get(kind)
            if kind == READ:
                at, size = struct.unpack_from("<QI", request, 48)
                answer = text[at : at + size]
            error, answer = (-38, b"") if answer is None else (0, answer)
            os.write(device, struct.pack("<IiQ", 16 + len(answer), error, serial) + answer)

    threading.Thread(target=serve, daemon=True).start()
    return device


def test() -> tuple[bool, str]:
    pool, hangs = Pool(1, size="32MiB", wardens=1, flags=("--seats", 16)), threading.Event()
    (folder := pool.dir / "share").mkdir()
    mount(folder, pool.file.read_bytes(), hangs)
    try:
        line = [sys.executable, "-c", HOLDER, folder / "pool.toml", "doomed"]
        holder = subprocess.Popen(line, stdin=-1, stdout=-1, text=True, start_new_session=True)
        pool.children.append(holder)
        print("fill 2000", file=holder.stdin, flush=True)
        if int(holder.stdout.readline()) != 2000:
            raise RuntimeError("the client got too few pages")
        time.sleep(3)
        if not CONTROL:
            hangs.set()
        time.sleep(4)
        holder.kill()
        began = time.monotonic()
        until(lambda: all(it["free"] == it["pages"] for it in pool.status()["servers"]), 50, 0.3)
        took = time.monotonic() - began
        end = "has ended" if holder.poll() is not None else "still cannot be reaped"
        return took > 9, f"the pages were back {took:.1f} s after the kill, and the process {end}"
    finally:
        ctypes.CDLL(None).umount2(bytes(folder), 3)


main(test)
