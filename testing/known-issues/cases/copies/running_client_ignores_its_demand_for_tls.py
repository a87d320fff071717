"""Promise: either end can demand TLS (SECURITY.md).

Symptom: a running client's pool file is changed to say `tls = true`. The client follows that file for its keys, but
its pages go on crossing the network in the clear. The script records the packets of its own network namespace.

With --control the client connects after the change.
"""

import contextlib
import socket
import time
from pathlib import Path

import keelring
from _pool import Pool, main

ROWS = b"confidential rows"
ALL_PROTOCOLS = socket.htons(3)


def trial(control: bool) -> tuple[bool, str]:
    pool = Pool(servers=1, size="32MiB", flags=("--seats", 16))
    own, new = Path(pool.dir, "client.toml"), Path(pool.dir, "new.toml")
    pool.run("key", "for-jobs", own)
    client = None if control else keelring.Client(own)
    new.touch(0o600)
    new.write_text("tls = true\n" + own.read_text())
    new.rename(own)
    time.sleep(5)
    page = (client or keelring.Client(own)).grab(1, timeout=10)
    with socket.socket(socket.AF_PACKET, socket.SOCK_RAW, ALL_PROTOCOLS) as wire:
        page.write(ROWS)
        wire.setblocking(False)
        packets = []
        with contextlib.suppress(BlockingIOError):
            while True:
                packets.append(wire.recv(65536))
    if not packets:
        raise RuntimeError("no packet was recorded")
    is_clear = any(ROWS in it for it in packets)
    return is_clear, f"5 s after the change, a write was {'in the clear' if is_clear else 'encrypted'}"


main(trial)
