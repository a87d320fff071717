"""Promise: docs/parcels.md, a member "that may be renewing on a silent server, behind a cut, is present too".

Server 0 is cut off. A job joins and runs for 15 s. The cut then widens to the job's machine, which reaches server 0 again, takes
a seat and holds pages there. Its group ends, and all 20 confirmed pairs are Gone.

Cause: presence.rs, `may_sit_on`: a member that ran for over CUT_SPREAD after a server fell silent is never hidden by it.
--control cuts both off at the same time.
"""
import time
import keelring, _pool
from _job import Job, gone


def test(control):
    pool = _pool.Pool(servers=3, wardens=1, size="32MiB")
    writer, job = Job(pool, "c1"), Job(pool, "c0")
    pool.net.cut(["c1"], ["n0"], how="reset")  # Only to choose where the parcels lie.
    join = "(group := (client := keelring.Client(pool, timeout=10)).join_group('job', keep=20, timeout=30))"
    writer(join)
    references = writer("[group.put(b'x' * 9000, copies=2) for _ in range(20)]")
    first = control or pool.net.cut(["n0"])
    time.sleep(6)
    job(join)
    writer("client.close()")
    time.sleep(15)
    cut = pool.net.cut(["c0", "n0"])
    if not control: pool.net.heal(first)
    time.sleep(6)
    job("(pages := again(lambda: client.grab(4))).write(b'mine')")
    time.sleep(30)
    pool.net.heal(cut)
    time.sleep(4)
    lost = gone(keelring.Client(pool.file, timeout=10), references)
    return bool(lost), f"{lost} of 20 pairs are Gone, and the member's pages behind the cut give {job.attempt('again(lambda: pages.read(size=4))')}"

_pool.main(test)
