"""Promise 2: a client that most wardens hear keeps its pages and its group, until an operator evicts it.

Two clients are cut off from the only server for over three leases, and `doctor` must name both. One is then evicted.
"""

import time

import _pool
from _job import Job
from _leases import holders


def test(_control: bool) -> tuple[bool, str]:
    pool = _pool.Pool(1, 3, 0, "48MiB")
    jobs = {name: Job(pool, name) for name in ("kept", "evicted")}
    for name, job in jobs.items():
        job(f"(c := keelring.Client(pool, name='{name}', timeout=5))")
        job("(run := c.grab(1000, timeout=10)).write(b'x' * run.nbytes)")
        job(f"(parcel := (group := c.join_group('{name}', timeout=20)).put(b'y', timeout=20))")
    time.sleep(2)
    cut = pool.net.cut(["n0"], list(jobs))
    time.sleep(14)
    _, said = pool.run("doctor")
    named = [name for name in jobs if any(f'"{name}"' in it and "pleading" in it for it in said.splitlines())]
    if named != list(jobs):
        return True, f"doctor names {named}, while {holders(pool)} hold pages"
    code, said = pool.run("evict", "evicted", "--yes")
    if code or holders(pool) != ["kept"]:
        return True, f"evict gives {code}, and {holders(pool)} hold pages"
    pool.net.heal(cut)
    time.sleep(3)
    line = "again(run.read) == b'x' * run.nbytes and c.read_parcel(parcel) == b'y'"
    kept, evicted = (job.attempt(line) for job in jobs.values())
    return kept != ["ok", True] or evicted[0] != "LeaseLostError", f"after the cut, the reads give {kept} and {evicted}"


_pool.main(test)
