"""Promise: a move "holds up frees of that server's parcels for a second or two at a time" (docs/parcels.md).

Trigger: One free of 80,000 parcels takes about 20 s over a narrow link, while their server is drained.

See journal/bug-long-calls-never-ended-in-a-drain.md. `--control` leaves the drain out.
"""

import time

from _pool import CONTROL, Pool, main

COUNT = 80_000


def trial() -> tuple[bool, str]:
    pool = Pool(servers=3, size="6GiB")
    job, other = pool.client("c0"), pool.client("c1")
    for server in 0, 1:
        pool.must("server", "drain", server)
    time.sleep(2)
    job("g = c.join_group('job', keep=600); refs = []")
    job(f"for _ in range({COUNT // 1000}): refs += g.put_many([b'x' * 100] * 1000)", 200)
    other("g = c.join_group('other', keep=600); data = bytes(32 << 20)")
    other("for _ in range(130): g.put(data)", 200)
    for node in "n0", "n1":
        pool.must("server", "add", pool.address(node), tries=10)
    pool.shape("c0", "tbf", "rate", "100mbit", "burst", "128k", "latency", "100ms")
    for warden in pool.wardens:
        pool.shape(warden, "tbf", "rate", "400mbit", "burst", "512k", "latency", "100ms")
    if not CONTROL:
        pool.must("server", "drain", 2), time.sleep(3)
    freed = job.ask("c.free_parcels(*refs, timeout=60)")
    left = sum(it["parts"] for it in pool.status()["groups"] if it["name"] == "job")
    return freed["r"] != "ok", f"The free gave {freed['r']} after {freed['s']} s. Parts left of {COUNT}: {left}."


main(trial)
