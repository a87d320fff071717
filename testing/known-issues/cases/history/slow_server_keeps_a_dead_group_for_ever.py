"""Promise: a dead job's pages come back if the warden has round trips of under 1 s.

A job with a keep time of 20 s is killed, and its seats are reclaimed. One node then answers with round trips of 0.7 s
(`--latency-us`). It answers every scan, and shows no seat. The group never ends, on any server, and `doctor` does not name it.

Cause: a scan takes two round trips and a rest, which is over SCAN_AGE_MAX (1.5 s). So the server is "silent" for a moment in
each cycle, and each time presence.rs puts the absent member in `tick.back`, and then clears `hidden_since`.
--control has round trips of 0.3 s.
"""
import os, signal, time
import keelring, _pool
from _job import Job, gone


def test(control):
    pool = _pool.Pool(servers=3, wardens=1, size="32MiB")
    job, reader = Job(pool, "c0"), keelring.Client(pool.file, timeout=3)
    job("(group := keelring.Client(pool, timeout=10).join_group('job', keep=20, timeout=30))")
    references = job("[group.put(b'x' * 90000, copies=2) for _ in range(40)]")
    print(pool.run("status")[1])
    job.process.kill()
    died = time.monotonic()
    time.sleep(8)
    pool.node_flags = lambda host: ["--latency-us", 300_000 if control else os.environ.get("US", 700_000)]
    pool.kill("n0", signal.SIGTERM)
    pool.start("n0")
    while time.monotonic() < died + 120:
        time.sleep(3)
        if "\njob " not in (status := pool.run("status"))[1] and not status[0]:
            return False, f"the group had ended {time.monotonic() - died:.0f} s after the kill"
    print(said := pool.run("doctor")[1], pool.run("status")[1])
    return True, f"120 s after the kill, with a keep time of 20 s, the group lives; doctor names the group: {'keep time' in said}"

_pool.main(test)
