"""Promise 2: a server's outage never costs a lease.

One client is cut off for 20 s together with the only server. The other client reaches all three wardens throughout,
and must keep its pages. --control leaves the first client outside the cut.
"""

import time

import _pool
from _job import Job
from _leases import Pool


def test(control: bool) -> tuple[bool, str]:
    pool = Pool(1)
    near, job = Job(pool, "near"), Job(pool, "c")
    near("(c := keelring.Client(pool, timeout=5))")
    job("(c := keelring.Client(pool, timeout=5))")
    job("(run := c.grab(c.space()['pages'] * 3 // 4, timeout=10)).write(b'x' * run.nbytes)")
    time.sleep(2)
    cut = pool.net.cut(["n0"] if control else ["n0", "near"])
    time.sleep(20)
    pool.net.heal(cut)
    time.sleep(3)
    outcome = job.attempt("again(run.read) == b'x' * run.nbytes")
    return outcome != ["ok", True], f"after the outage, the read gives {outcome}"


_pool.main(test)
