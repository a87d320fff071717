"""Promise 2: a server's outage never costs a lease.

One node of two is dead. Then the other is cut off for 7 s with the warden, and a healthy client keeps its pages.
See journal/bug-watcher-cut-off-with-a-server.md. --control leaves the warden outside.
"""

import time

import _pool
from _job import Job


def test(control: bool) -> tuple[bool, str]:
    pool = _pool.Pool(2, 1, 0, "48MiB")
    job = Job(pool, "c")
    job("(c := keelring.Client(pool, timeout=5))")
    job("(run := c.grab(c.space()['pages'] * 3 // 4)).write(b'x' * run.nbytes)")
    pool.kill("n1")
    time.sleep(3)
    cut = pool.net.cut(["n0"] if control else ["n0", "w0"])
    time.sleep(7)
    pool.net.heal(cut)
    pool.start("n1")
    time.sleep(3)
    outcome = job.attempt("len(again(run.read))")[0]
    return outcome != "ok", f"after the outage, the read gives {outcome}"


_pool.main(test)
