"""`doctor` says that a group is "past its keep time", and offers `group end`, 2 s into a keep time of 20 s.

One member of two is killed, and a node stops. The other member works on for 25 s, and leaves in good order.
Cause: admin/leader/groups.rs, `time_left` subtracts all of `hidden_for`, also the time in which another member was present.
--control leaves the kill out. The script then checks that doctor does speak later, and that the group ends after the node's return.
"""
import time
import keelring, _pool
from _job import Job, gone


def test(control):
    pool = _pool.Pool(servers=3, wardens=1, size="32MiB")
    a, b = Job(pool, "c0"), Job(pool, "c1")
    for job in a, b: job("(group := (client := keelring.Client(pool, timeout=10)).join_group('job', keep=20, timeout=30))")
    references = b("[group.put(b'x' * 90000, copies=2) for _ in range(40)]")
    a("client.close()") if control else a.process.kill()
    time.sleep(8)
    pool.kill("n0")
    time.sleep(25)
    b("group.leave()")
    left = time.monotonic()
    time.sleep(1)
    early, after = "past its keep time" in pool.run("doctor")[1], time.monotonic() - left
    time.sleep(24)
    later = "past its keep time" in pool.run("doctor")[1]
    print(pool.run("status")[1])
    pool.start("n0")
    time.sleep(26)
    return early and after < 19, f"doctor calls the keep time of 20 s past after {after:.0f} s: {early}; 24 s later: {later}; 26 s after the node's return {gone(keelring.Client(pool.file), references)} of 40 are Gone"

_pool.main(test)
