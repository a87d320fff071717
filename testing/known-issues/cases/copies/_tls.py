"""A running client whose pool file begins to demand TLS. This records the packets of its own network namespace."""

import contextlib
import socket
import time
from pathlib import Path

import keelring
from _pool import Pool

ROWS = b"confidential rows"
ALL_PROTOCOLS = socket.htons(3)


def demand_tls(connects_late: bool, is_asked: bool) -> tuple[bool, str]:
    """Says whether a write is in the clear 5 s after the change. A client that nobody asks gets up to 30 s."""
    pool = Pool(servers=1, size="32MiB", flags=("--seats", 16))
    own, new = Path(pool.dir, "client.toml"), Path(pool.dir, "new.toml")
    pool.run("key", "for-jobs", own)
    client = None if connects_late else keelring.Client(own, timeout=10)
    if client:
        # This opens a clear channel.
        client.grab(1, timeout=10).write(b"earlier")
    # A client also reads its file when it first meets a server.
    run_for(2)
    new.touch(0o600)
    new.write_text("tls = true\n" + own.read_text())
    new.rename(own)
    if is_asked:
        pool.run("key", "status")
    for _ in range(1 if is_asked else 6):
        run_for(5)
        is_clear = is_written_in_the_clear((client or keelring.Client(own, timeout=10)).grab(1, timeout=10))
        if not is_clear:
            break
    return is_clear, f"after the change, a write was {'in the clear' if is_clear else 'encrypted'}"


def run_for(seconds: int) -> None:
    """Waits in steps, so that a stall of the machine uses up only one."""
    for _ in range(10 * seconds):
        time.sleep(0.1)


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
