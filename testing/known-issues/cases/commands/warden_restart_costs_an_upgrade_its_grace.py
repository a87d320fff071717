"""Promise: if an upgrade is interrupted, or a node or a warden restarts, running it again finishes the work, and each
keep time begins anew 30 s after the wardens have reached every upgraded server (docs/upgrading.md).

Symptom: a node crashes late in the conversion. Before the second run, the wardens are restarted. The groups then get
no grace: one with a keep time of 10 s is empty, with no error, for a job that starts 20 s after the upgrade. It is
promised 40 s.

Cause, by reading: after a cold start, a placeholder stands for forgotten members until every server has been scanned
(leader/forgotten.rs). Its leaving sets `left = Lately(serial)` (state/groups/change.rs), which overwrites
IN_THE_UPGRADE.

Control: the wardens are not restarted.
"""

import os
import signal
import time

from _pool import BIN, CONTROL, Client, Pool, main, note, until

KEEP, DELAY = 10, 35


def test() -> tuple[bool, str]:
    # Servers of unequal sizes, so that the small one is ready well before the others.
    pool = Pool(3, size="24GiB", old=True, start=False)
    pool.start_node(0), pool.start_node(1)
    pool.size = "128MiB"
    pool.start_node(2)
    pool.must("format", "--seats", 64)
    for warden in pool.warden_at:
        pool.start_warden(warden)
    pool.await_wardens(3)
    job = Client(pool, old=True)
    group = job.must("join", "nightly", KEEP)
    parcels = {f"part{n}": job.must("put", group, f"part{n}", 100_000, 2) for n in range(20)}
    job.end()

    pool.stop(*pool.wardens.values(), how=signal.SIGTERM)
    pool.binary = BIN
    for node, size in enumerate(("24GiB", "24GiB", "128MiB")):
        pool.stop(pool.nodes[node], how=signal.SIGTERM)
        pool.size = size
        pool.start_node(node)
    listing = pool.spawn("upgrade", *pool.warden_flags())
    listing.stdout.readline(), pool.stop(listing)
    for warden in pool.warden_at:
        pool.start_warden(warden)

    with open(pool.dir / "region2", "rb", buffering=0) as region:
        # The region's header only tells the script when to strike: it changes once this server is converted.
        def header() -> bytes:
            return os.pread(region.fileno(), 32, 65536)

        before, first = header(), pool.spawn("upgrade")
        if not until(lambda: header() != before, 40, pause=0.0005):
            raise RuntimeError(f"the conversion did not begin: {first.communicate()[0]}")
        time.sleep(0.005)
        pool.stop(pool.nodes[2])
    note("the first run:", first.communicate()[0].strip())
    if first.returncode == 0:
        raise RuntimeError("the crash came too late")

    time.sleep(3)
    if not CONTROL:
        pool.stop(*pool.wardens.values(), how=signal.SIGTERM)
        for warden in pool.warden_at:
            pool.start_warden(warden)
    time.sleep(DELAY)
    pool.start_node(2)
    said = pool.must("upgrade")
    note("the second run:", said)
    time.sleep(20)
    job = Client(pool)
    status, listed, why = job.listing(job.must("join", "nightly", KEEP))
    reads = [job.patiently("read", ref, key)[:2] for key, ref in parcels.items()]
    right = reads.count(("OK", "right"))
    seen = f"20 s after the upgrade the list gives {status} with {len(listed)} of 20 parcels, and {right} can be read"
    return right < 20 or listed != parcels, seen


main(test)
