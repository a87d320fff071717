"""Promise 2: a client that reaches the wardens keeps its pages, also while the wardens change.

A client is cut off from the only server, which lists the wardens. Two more wardens then join the only one that the
client knows, and could outvote it. --control starts them before the cut.
"""

import time

import _pool
from _job import Job


def test(control: bool) -> tuple[bool, str]:
    pool = _pool.Pool(1, 3 if control else 1, 0, "48MiB")
    job = Job(pool, "c")
    job("(c := keelring.Client(pool, timeout=5))")
    job("(run := c.grab(1000, timeout=10)).write(b'x' * run.nbytes)")
    time.sleep(2)
    cut = pool.net.cut(["n0"], ["c"])
    if not control:
        pool.must("warden", "add", pool.warden_address("w1"), pool.warden_address("w2"))
        pool.start("w1"), pool.start("w2")
    if not pool.voters(3, 40):
        raise RuntimeError("the wardens did not all become voters")
    time.sleep(10)
    pool.net.heal(cut)
    time.sleep(3)
    outcome = job.attempt("again(run.read) == b'x' * run.nbytes")
    return outcome != ["ok", True], f"after the cut, the read gives {outcome}"


_pool.main(test)
