"""Promise 1: no page has two holders.

Trigger: a node's memory goes back to an earlier state, and nothing reports that. The restore undoes only takes from a
single lane, and their holder is paused. Five seconds later a second client asks for all pages.

Cause: the wardens need two lower counters as proof of a restore. See journal/bug-joins-passed-for-a-rollback.md.
The server here has one lane, so that the takes cannot raise a second counter.

Control: the node is only paused.
"""

import signal
import time
from unittest import mock

import keelring
from _data import Holder
from _pool import CONTROL, Pool, main

with mock.patch("_pool.main"):  # The guard would run itself.
    from unreported_restore_gives_pages_two_holders import memory_of, pause


def test() -> tuple[bool, str]:
    pool = Pool(1, size="32MiB", wardens=1, flags=("--seats", 16, "--lease-s", 120, "--lanes", 1))
    first, memory, pages = Holder(pool, "first"), memory_of(pool), pool.status()["servers"][0]["pages"]
    first.ask("fill 1")
    time.sleep(3)
    pause(pool)
    snapshot = list(map(bytes, memory))
    pool.nodes[0].send_signal(signal.SIGCONT)
    held = first.ask(f"fill {pages // 2}")
    first.child.send_signal(signal.SIGSTOP)
    time.sleep(2)
    pause(pool)
    if not CONTROL:
        for now, earlier in zip(memory, snapshot, strict=True):
            now[:] = earlier
    pool.nodes[0].send_signal(signal.SIGCONT)
    time.sleep(5)
    try:
        keelring.Client(pool.file).close()
    except keelring.KeelringError as error:
        if CONTROL or "back in time" not in str(error):
            raise
        return False, f"a second client is refused: {error}"
    twice = max(0, held + Holder(pool, "second").ask(f"fill {pages}") - pages)
    return twice > 0, f"at least {twice} of the server's {pages} pages have two holders"


main(test)
