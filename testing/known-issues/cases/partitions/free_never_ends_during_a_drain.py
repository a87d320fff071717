"""During a drain, one free of many parcels keeps beginning again, and ends only when the drain does.

Promise: a move "holds up frees of that server's parcels for a second or two at a time" (docs/parcels.md).

Symptom: 80,000 small parcels are freed in about 20 s over a link of 100 Mbit/s. While their server is drained at
50 MiB/s, the same call gives `Busy` after 60 s.

Cause: each round of the mover changes the forwarding, which fails the free's premise. `past_moves` then begins again
with the first reference (protocol/src/client/parcels/calls.rs, `free`), and reads the slots of all the parcels that
it has freed already. Once that takes a whole round, the call gets no further.

`--control` leaves the drain out.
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
