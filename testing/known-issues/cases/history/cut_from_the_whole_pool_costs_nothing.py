"""Promises 2 and 6: with the default lease, a cut of 20 s costs a client neither its pages nor its group.

Four servers and three wardens are behind one switch, whose uplink fails. --control leaves the wardens outside.
"""

import time

import _pool
from _job import Job
from _leases import Pool


def test(control: bool) -> tuple[bool, str]:
    pool = Pool(4)
    job = Job(pool, "c")
    job("(c := keelring.Client(pool, timeout=5))")
    job("(run := c.grab(c.space()['pages'] * 3 // 4, timeout=10)).write(b'x' * run.nbytes)")
    job("(parcel := (group := c.join_group('job', timeout=20)).put(b'y', timeout=20))")
    cut = pool.net.cut(["n0", "n1", "n2", "n3"] + ([] if control else ["w0", "w1", "w2"]))
    time.sleep(20)
    pool.net.heal(cut)
    time.sleep(3)
    outcome = job.attempt("again(run.read) == b'x' * run.nbytes and c.read_parcel(parcel) == b'y'")
    return outcome != ["ok", True], f"after the outage, the reads give {outcome}"


_pool.main(test)
