"""Promise 2: a dead client's pages are back within 5 s after its lease.

A client dies together with the machines of two servers of three. The wardens have seen its end, so its pages on the
third come back. See journal/bug-watcher-cut-off-with-a-server.md. --control silences only one.
"""

import time

import _pool
from _job import Job


def test(control: bool) -> tuple[bool, str]:
    pool = _pool.Pool(3, 1, 0, "48MiB")
    job = Job(pool, "c")
    job("(c := keelring.Client(pool, timeout=5))")
    job("len(run := c.grab(c.space()['pages'] * 3 // 4))")
    time.sleep(1.5)
    job.process.kill()
    time.sleep(0.5)
    for node in ["n1"] if control else ["n1", "n2"]:
        pool.net.cut([node])
    time.sleep(10)
    held = pool.status()["servers"][0]["held"]
    return held > 0, f"the dead client still holds {held} pages"


_pool.main(test)
