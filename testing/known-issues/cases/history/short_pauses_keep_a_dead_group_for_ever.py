"""Promise: the pages of a dead job are back 5 s after its keep time. A silent server delays that only until it answers, and `doctor` says so.

A job with a keep time of 30 s is killed, and the leader sees all its seats fenced. One node is paused for 2 s every 25 s.
The group never ends, and `doctor` passes.

Cause: presence.rs, `tick`: a silent share puts an absent member in `tick.back`, which discards the time that has run, although
the next scan shows that nobody has taken a seat. --control leaves the pauses out.
"""
import signal, sys, time
import keelring, _pool
from _job import Job, gone


def test(control):
    pool = _pool.Pool(servers=3, wardens=1, size="32MiB")
    job, reader = Job(pool, "c0"), keelring.Client(pool.file, timeout=10)
    job("(group := keelring.Client(pool, timeout=10).join_group('job', keep=30, timeout=30))")
    references = job("[group.put(b'x' * 90000, copies=2) for _ in range(40)]")
    job.process.kill()
    died = time.monotonic()
    for turn in range(5):
        time.sleep(18)
        if not control: pool.procs["n0"].send_signal(signal.SIGSTOP)
        time.sleep(2)
        pool.procs["n0"].send_signal(signal.SIGCONT)
        time.sleep(5)
        if gone(reader, references) == 40:
            return False, f"the group had ended {time.monotonic() - died:.0f} s after the kill"
    code, said = pool.run("doctor")
    print(said)
    return True, f"{time.monotonic() - died:.0f} s after the kill, with a keep time of 30 s and 10 s of silence in all, {gone(reader, references)} of 40 parcels are Gone; doctor exits with {code}, and names the group: {'keep time' in said}"

_pool.main(test)
