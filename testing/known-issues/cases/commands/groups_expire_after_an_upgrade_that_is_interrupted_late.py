"""Promise: if `keelring upgrade` is interrupted, it can be run again, and no group expires meanwhile.

Trigger: the command is interrupted after it has published the last server, and before it has printed anything. It is
repeated a minute later. A group has a keep time of 10 s. See journal/bug-groups-expired-before-an-upgrades-report.md.

Control: the command is interrupted earlier, while the last server is unfinished.
"""

import os
import signal
import time

from _pool import CONTROL, Client, Pool, main, note, until


def test() -> tuple[bool, str]:
    pool = Pool(3, size="64MiB", old=True)
    job = Client(pool, old=True)
    group = job.must("join", "nightly", 10)
    parcels = {f"part{n}": job.must("put", group, f"part{n}", 1000, 2) for n in range(9)}
    job.kill()
    pool.install_this_release()
    # A distant server only widens the window.
    pool.stop(pool.nodes[2], how=signal.SIGTERM)
    pool.start_node(2, "--latency-us", 60_000)
    time.sleep(2)

    with open(pool.dir / "region2", "rb", buffering=0) as region:
        # The region's header only tells the script when to strike.
        before, first = os.pread(region.fileno(), 32, 65536), pool.spawn("upgrade")
        if not until(lambda: os.pread(region.fileno(), 32, 65536) != before, 40, pause=0.002):
            raise RuntimeError("the conversion did not begin")
    time.sleep(0 if CONTROL else 0.7)
    pool.stop(first, how=signal.SIGTERM)
    said = first.stdout.read()
    note("the first run:", first.returncode, repr(said))
    if first.returncode == 0 or said:
        return False, "the command had reported before it was interrupted"

    time.sleep(60)
    pool.tell("upgrade")
    job = Client(pool)
    status, listed, _ = job.listing(job.must("join", "nightly", 10))
    return listed != parcels, f"just after the repeat, the list gives {status} with {len(listed)} of 9 parcels"


main(test)
