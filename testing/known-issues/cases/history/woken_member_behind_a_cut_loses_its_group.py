"""Promise: "A member that may be renewing on a silent server is present".

A member has seats on all three servers, and a keep time of 20 s. It is paused for 8 s. Meanwhile it is cut off together with one
server, on which its group has no share. It wakes, and holds a lease and pages there throughout. Its group ends.

Cause: presence.rs, `may_hide_on`: `was_member` is false for an absent member, so only a share can hide that.
--control leaves the pause out.
"""
import signal, sys, time
import keelring, _pool
from _job import Job, gone


def test(control):
    pool = _pool.Pool(servers=3, wardens=1, size="32MiB")
    writer, job = Job(pool, "c1"), Job(pool, "c0")
    pool.net.cut(["c1"], ["n0"], how="reset")  # Only to choose where the parcels lie.
    join = "(group := (client := keelring.Client(pool, timeout=10)).join_group('job', keep=20, timeout=30))"
    writer(join)
    references = writer("[group.put(b'x' * 9000, copies=2) for _ in range(20)]")
    job(join)
    writer("client.close()")
    time.sleep(2)
    if not control: job.pause()
    time.sleep(8)
    cut = pool.net.cut(["c0", "n0"])
    job.resume()
    time.sleep(3)
    job("(pages := again(lambda: client.grab(4))).write(b'mine')")
    time.sleep(27)
    pool.net.heal(cut)
    time.sleep(4)
    lost = gone(keelring.Client(pool.file, timeout=10), references)
    return bool(lost), f"{lost} of 20 pairs are Gone, the member's list gives {job.attempt('len(again(group.parcels))')}, and the pages that it took behind the cut give {job.attempt('again(lambda: pages.read(size=4))')}"

_pool.main(test)
