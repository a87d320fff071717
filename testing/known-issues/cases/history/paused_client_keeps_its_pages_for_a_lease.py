"""Promises 1 and 2: the default lease is 30 s, and a silent client's pages are back within 5 s after that.

Two clients are paused. One wakes after 20 s, and must have its pages. The other sleeps on, and is told of its loss.
"""

import time

import _pool
from _job import Job
from _leases import Pool, holders


def test(_control: bool) -> tuple[bool, str]:
    pool = Pool(2)
    jobs = {name: Job(pool, name) for name in ("brief", "long")}
    for name, job in jobs.items():
        job(f"(c := keelring.Client(pool, name='{name}', timeout=5))")
        job("(run := c.grab(1000, timeout=10)).write(b'x' * run.nbytes)")
    began = _pool.now()
    for job in jobs.values():
        job.pause()
    time.sleep(20)
    jobs["brief"].resume()
    seen = []
    for seconds in 27, 35:
        time.sleep(max(0, began + seconds - _pool.now()))
        seen.append(holders(pool))
    jobs["long"].resume()
    reads = [job.attempt("again(run.read) == b'x' * run.nbytes") for job in jobs.values()]
    is_right = seen == [["brief", "long"], ["brief"]] and reads[0] == ["ok", True] and reads[1][0] == "LeaseLostError"
    return not is_right, f"the holders after 27 s and 35 s are {seen}, and the reads give {reads}"


_pool.main(test)
