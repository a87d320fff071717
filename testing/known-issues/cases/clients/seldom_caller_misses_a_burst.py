"""Promise 4: a client that keeps asking for one page gets one, if the others return 256 for each client that asks.

A caller asks every 2 s, and does not wait. The whole pool comes back at once, and a waiting rival gets every page.

Cause: a page that is kept for a caller goes to a waiter within a second
(journal/bug-kept-page-outlasted-its-caller.md).
Control: the caller asks every 0.3 s.
"""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

import keelring
from _pool import CONTROL, Pool, main

PAGES = 1024


def gather(client: keelring.Client, timeout: float, pause: float) -> list[keelring.Pages]:
    held, end = [], time.monotonic() + 7
    while time.monotonic() < end:
        with contextlib.suppress(keelring.PoolFullError, keelring.BusyError):
            held.append(client.grab(1, timeout=timeout))
        if pause:
            time.sleep(pause)
    return held


def test() -> tuple[bool, str]:
    with Pool(size="64MiB", flags=("--seats", 32, "--pages", PAGES)) as pool, ThreadPoolExecutor() as threads:
        holder, rival, caller = (keelring.Client(pool.file) for _ in range(3))
        pages = holder.grab(PAGES, timeout=10)
        time.sleep(3)
        taken = threads.submit(gather, rival, 1, 0)
        time.sleep(0.5)
        got = threads.submit(gather, caller, 0.005, 0.3 if CONTROL else 2)
        time.sleep(0.1)
        del pages
        holder.close()
        return not got.result(), f"the caller got {len(got.result())} pages, and its rival {len(taken.result())}"


main(test)
