"""Promise: either end can demand TLS (SECURITY.md).

Trigger: a running client's pool file is changed to say `tls = true`. The script records the packets of its own network
namespace. See journal/bug-client-did-not-follow-its-file.md.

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
    client = None if control else keelring.Client(own, timeout=10)
    # A client also reads its file when it first meets a server.
    time.sleep(2)
    new.touch(0o600)
    new.write_text("tls = true\n" + own.read_text())
    new.rename(own)
    page = (client or keelring.Client(own, timeout=10)).grab(1, timeout=10)
    began = time.monotonic()
    while (is_clear := is_written_in_the_clear(page)) and time.monotonic() < began + 20:
        time.sleep(0.5)
    after = time.monotonic() - began
    return is_clear, f"{after:.0f} s after the change, a write was {'in the clear' if is_clear else 'encrypted'}"


def is_written_in_the_clear(page: keelring.Pages) -> bool:
    with socket.socket(socket.AF_PACKET, socket.SOCK_RAW, ALL_PROTOCOLS) as wire:
        page.write(ROWS)
        wire.setblocking(False)
        packets = []
        with contextlib.suppress(BlockingIOError):
            while True:
                packets.append(wire.recv(65536))
    if not packets:
        raise RuntimeError("no packet was recorded")
    return any(ROWS in it for it in packets)


main(trial)
