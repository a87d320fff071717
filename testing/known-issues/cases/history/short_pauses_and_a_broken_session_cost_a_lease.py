"""Promise 2: neither a pause of up to 2 s nor a server's outage costs a lease.

A client that is 50 ms away runs for 20 ms between pauses of 1.9 s, and its node restarts meanwhile.
It pleads in each of those runs, and so keeps its lease.
See journal/340-a-guess-extends-no-channel.md. --control leaves the pauses out.
"""

import signal
import time

import _pool
from _job import Job


class DistantPool(_pool.Pool):
    def node_flags(self, host: str) -> list[str]:
        return ["--latency-us", "50000"]


def test(control: bool) -> tuple[bool, str]:
    pool = DistantPool(1, 1, 0, "48MiB")
    job = Job(pool, "c")
    job("(run := (c := keelring.Client(pool, timeout=5)).grab(1, timeout=10)).write(b'x')")
    for pause in range(6):
        job.process.send_signal(signal.SIGCONT if control else signal.SIGSTOP)
        if pause == 0:
            pool.kill("n0")
            pool.start("n0")
        time.sleep(1.9 if pause else 1)
        job.process.send_signal(signal.SIGCONT)
        time.sleep(0.02)
    time.sleep(2)
    outcome = job.attempt("len(again(run.read))")[0]
    return outcome != "ok", f"after the pauses, the read gives {outcome}"


_pool.main(test)
