"""Promise: `keelring upgrade` keeps parcels and groups. If it is interrupted, or a node restarts under it, running it
again finishes the work, and each keep time begins anew 30 s after the conversion.

Symptom: one node crashes late in the conversion, and the command fails. The jobs stay stopped, as the guide demands.
A minute later the operator has the node back and runs the command again. It succeeds without a warning, but a group
with a keep time of 20 s has expired meanwhile. A job that starts at once finds it empty, with no error.

Cause: the wardens get the groups before the servers are published (crates/upgrade/src/lib.rs, `finish`), and the
grace of 30 s starts with that import (crates/control/src/state/groups/import.rs). The leader counts time as soon as
half of the servers answer (crates/control/src/leader/presence.rs, `counts`), although others still await the upgrade.

Control: the node crashes before the command starts, and stays away for just as long.
"""

import os
import signal
import time

from _pool import BIN, CONTROL, Client, Pool, main, note, until

KEEP, DELAY = 20, 60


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
        # Distance slows the large servers' conversion, so the crash is in time even if this script is held up.
        pool.start_node(node, *(() if node == 2 else ("--latency-us", 60_000)))
    listing = pool.spawn("upgrade", *pool.warden_flags())
    listing.stdout.readline(), pool.stop(listing)
    for warden in pool.warden_at:
        pool.start_warden(warden)

    if CONTROL:
        pool.stop(pool.nodes[2])
    with open(pool.dir / "region2", "rb", buffering=0) as region:
        # The region's header only tells the script when to strike: it changes once this server is converted.
        def header():
            return os.pread(region.fileno(), 32, 65536)

        before, first = header(), pool.spawn("upgrade")
        if not CONTROL:
            if not until(lambda: header() != before, 40, pause=0.0005):
                raise RuntimeError(f"the conversion did not begin: {first.communicate()[0]}")
            time.sleep(0.005)
            pool.stop(pool.nodes[2])
    note("the first run:", first.communicate()[0].strip())
    if first.returncode == 0:
        raise RuntimeError("the crash came too late")

    time.sleep(DELAY)
    pool.start_node(2)
    said = pool.must("upgrade")
    note("the second run:", said)
    job = Client(pool)
    status, listed, why = job.listing(job.must("join", "nightly", KEEP))
    reads = [job.patiently("read", ref, key)[:2] for key, ref in parcels.items()]
    right = reads.count(("OK", "right"))
    seen = f"just after the upgrade the list gives {status} with {len(listed)} of 20 parcels, and {right} can be read"
    return right < 20 or listed != parcels, seen


main(test)
