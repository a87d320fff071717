"""Promise 2: a killed process's pages are back within 9 s, whatever its lease.

Three clients are killed. One has the default lease, one has chosen an hour, and one leaves a forked child behind too.
A fourth is only paused, and must keep its pages.
"""

import time

import _pool
from _job import Job
from _leases import Pool, holders

FORK = "(os := __import__('os')).fork() or (__import__('time').sleep(30), os._exit(0))"


def test(_control: bool) -> tuple[bool, str]:
    pool = Pool(2)
    leases = {"default": 0, "patient": 3600, "parent": 3600, "paused": 0}
    jobs = {name: Job(pool, name) for name in leases}
    for name, job in jobs.items():
        job(f"len(run := (c := keelring.Client(pool, name='{name}', lease={leases[name]})).grab(1000, timeout=10))")
    time.sleep(2)
    jobs["parent"](FORK)
    if (before := holders(pool)) != sorted(jobs):
        raise RuntimeError(f"only {before} hold pages")
    jobs.pop("paused").pause()
    for job in jobs.values():
        job.process.kill()
    time.sleep(9)
    after = holders(pool)
    return after != ["paused"], f"9 s after the kills, {after} hold pages"


_pool.main(test)
