"""Promise 2: a server's outage never costs a lease.

The only server is cut off for 20 s, together with the only warden. Under the default lease, a client keeps its pages.
See journal/bug-watcher-cut-off-with-a-server.md. --control leaves the warden outside.
"""

import time

import _pool
from _job import Job


def test(control: bool) -> tuple[bool, str]:
    pool = _pool.Pool(1, 1, 0, "48MiB", flags=("--lease-s", 30))
    job = Job(pool, "c")
    job("(c := keelring.Client(pool, timeout=5))")
    job("(run := c.grab(c.space()['pages'] * 3 // 4)).write(b'x' * run.nbytes)")
    cut = pool.net.cut(["n0"] if control else ["n0", "w0"])
    time.sleep(20)
    pool.net.heal(cut)
    time.sleep(3)
    outcome = job.attempt("len(again(run.read))")[0]
    return outcome != "ok", f"after the outage, the read gives {outcome}"


_pool.main(test)
