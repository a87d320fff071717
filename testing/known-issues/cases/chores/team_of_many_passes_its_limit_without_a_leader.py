"""Promise: a limit with `--together` bounds the sum of a team's pages (docs/operations.md).

Symptom: the warden is down. Each of a team's eight clients goes by the last count that it has seen, and so takes all
the room that was left. Together they hold several times the limit.

With --control the warden runs.
"""

import contextlib
import time

import keelring
from _pool import CONTROL, Pool, main

LIMIT = 2048


def test() -> tuple[bool, str]:
    pool = Pool(1)
    pool.must("limit", LIMIT, "--client", "red/*", "--together")
    clients, held = [keelring.Client(pool.file, name=f"red/{n}") for n in range(8)], []
    time.sleep(3)
    if not CONTROL:
        pool.stop(pool.wardens[0])
    end = time.monotonic() + 12
    while time.monotonic() < end:
        for client in clients:
            with contextlib.suppress(keelring.BusyError, keelring.LimitError):
                held.append(client.grab(64, timeout=0.05))
    pages = sum(map(len, held))
    return pages > 2 * LIMIT, f"the team holds {pages} pages under a limit of {LIMIT}"


main(test)
