"""Promise 2: a running client keeps its lease.

Clients with no priority share a core with 1,500 spinning processes for 25 s.
See journal/bug-overloaded-machine-loses-leases.md. --control has 15 spinners.
"""

import os
import subprocess
import time

import _pool
from _job import Job


def test(control: bool) -> tuple[bool, str]:
    *free, crowded = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, free)
    pool = _pool.Pool(1, 1, 0, "48MiB")
    jobs = [Job(pool, "c") for _ in range(8)]
    for job in jobs:
        job("(run := (c := keelring.Client(pool, timeout=5)).grab(1, timeout=10)).write(b'x')")
        for thread in map(int, os.listdir(f"/proc/{job.process.pid}/task")):
            os.sched_setaffinity(thread, [crowded])
            os.setpriority(os.PRIO_PROCESS, thread, os.nice(0))
    gate, opener = os.pipe()
    spin = ["sh", "-c", "read x; while :; do :; done"]
    spinners = [subprocess.Popen(spin, stdin=gate) for _ in range(15 if control else 1500)]
    pool.all += spinners
    for spinner in spinners:
        os.sched_setaffinity(spinner.pid, [crowded])
    os.close(opener)
    time.sleep(25)
    for spinner in spinners:
        spinner.kill()
    time.sleep(4)
    lost = [job.attempt("len(again(run.read))")[0] for job in jobs].count("LeaseLostError")
    return lost > 0, f"{lost} running clients have lost their leases"


_pool.main(test)
