"""Promise: if members choose different keep times, the longest counts, and `recover` keeps all parcels and settings.

Trigger: a group has a keep time of 5 s, and its parcels lie on one server. While that node is stopped, a second member
joins with an hour. The warden then loses its directory, the node returns, and `recover` runs. That member restarts 40 s
later, with a gap of 12 s. See journal/bug-rebuild-forgot-a-longer-keep-time.md.

Control: the node runs during the second join, and is stopped just afterwards.
"""

import signal
import time

from _pool import CONTROL, Client, Pool, main


def test() -> tuple[bool, str]:
    pool = Pool(3, wardens=1)
    first = Client(pool, "first")
    pool.must("server", "drain", 1), pool.must("server", "drain", 2), time.sleep(2)
    ref = first.must("put", first.must("join", "job", 5), "key", 5000, 1)
    pool.must("server", "add", pool.at[1]), pool.must("server", "add", pool.at[2])
    second = Client(pool, "second")
    if CONTROL:
        second.must("join", "job", 3600), time.sleep(2)
    pool.stop(pool.nodes[0], how=signal.SIGTERM)
    if not CONTROL:
        second.must("join", "job", 3600), time.sleep(2)
    pool.stop(pool.wardens[0]), pool.wipe_warden(0), pool.start_node(0), pool.start_warden(0), time.sleep(2)
    pool.must("recover"), time.sleep(5), first.end(), time.sleep(35)
    assert second.must("read", ref, "key") == "right"
    kept = [it["left_s"] for it in pool.status()["groups"] if it["name"] == "job"]
    second.end(), time.sleep(12)
    third = Client(pool, "second")
    read, listed = third.patiently("read", ref, "key")[0], third.listing(third.must("join", "job", 3600))
    return (
        read != "OK",
        f"the keep time is {kept} s; after a gap of 12 s the read gave {read}, and the list gave {listed[0]} with "
        f"{len(listed[1])} parcels",
    )


main(test)
