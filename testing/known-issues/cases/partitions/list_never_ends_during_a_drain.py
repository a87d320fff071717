"""Promise: a list needs most wardens and the servers on which the group has sealed (docs/parcels.md).

Trigger: A list of 100,000 parcels takes about 9 s over a narrow link, while a drain stores a new index every 5 s.

See journal/bug-long-calls-never-ended-in-a-drain.md. `--control` leaves the drain out.
"""

import time

from _pool import CONTROL, Pool, SetUp, main

COUNT = 100_000


def trial() -> tuple[bool, str]:
    pool = Pool(servers=3, size="4GiB")
    job, other = pool.client("c0"), pool.client("c1")
    pool.must("server", "drain", 2), time.sleep(2)
    job("g = c.join_group('job', keep=600)")
    job(f"for _ in range({COUNT // 1000}): g.put_many([b'x' * 100] * 1000)", 200)
    pool.must("server", "add", pool.address("n2"), tries=10), time.sleep(3)
    other("g = c.join_group('other', keep=600); data = bytes(32 << 20); kept = 0")
    other(
        "while kept < 110:\n r = g.put(data, one_server=True)\n if r.server == 2: kept += 1\n else: c.free_parcels(r)",
        200,
    )
    pool.shape("c0", "tbf", "rate", "100mbit", "burst", "128k", "latency", "100ms")
    for warden in pool.wardens:
        pool.shape(warden, "tbf", "rate", "400mbit", "burst", "512k", "latency", "100ms")
    before = job.ask("len(g.parcels())")
    print("Before:", before, flush=True)
    if before["v"] != COUNT or before["s"] > 15:
        raise SetUp("the list is too slow without a drain")
    if not CONTROL:
        pool.must("server", "drain", 2), time.sleep(3)
    lists = []
    for _ in range(2):
        lists.append(job.ask("len(g.parcels())"))
        server = pool.status()["servers"][2]
        print("During:", lists[-1], "pages left to move:", server["pages"] - server["free"], flush=True)
    failed = [it for it in lists if it["r"] != "ok"]
    if failed:
        return (
            True,
            f"A list took {before['s']} s. Beside the drain of an unrelated server, {len(failed)} of 2 failed after "
            f"{failed[0]['s']} s.",
        )
    return False, "Every list ended."


main(trial)
