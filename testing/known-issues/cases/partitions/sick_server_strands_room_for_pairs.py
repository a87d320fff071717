"""Promise: a put is refused only if the pool has no room for it (docs/parcels.md).

Symptom: one server of three loses 5% of its packets. A client puts pairs until it is refused, and much of that
server is then still free.

Cause: the pairs fill the two healthy servers first, so the third has no partner left.

With --control no packets are lost.
"""

from _pool import CONTROL, Pool, main


def trial() -> tuple[bool, str]:
    pool = Pool(servers=3, wardens=1, size="256MiB")
    if not CONTROL:
        pool.cuts[0] = f"ip saddr {pool.host('n0')[0]} numgen random mod 100 < 5 drop"
        pool.apply()
    client = pool.client("c0")
    client("g = c.join_group('job', keep=600)")
    refusal = client.ask("while True: g.put(bytes(1 << 20), copies=2)", limit=200)["r"]
    if refusal != "PoolFullError":
        raise RuntimeError(f"a put gave {refusal}")
    servers = pool.status()["servers"]
    free = 1 - sum(it["sealed"] for it in servers) / sum(it["pages"] for it in servers)
    return free > 0.05, f"a put of a pair was refused while {free:.0%} of the pool was free"


main(trial)
