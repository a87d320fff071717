"""Promise: "full" means that no server has room.

One server of four is full, and three are nearly empty. Puts with two copies and short deadlines must not raise PoolFullError.

Cause: for the first copy, `Store::grab` (crates/protocol/src/client/store/mod.rs)
returns its last server's own refusal if the deadline has passed. --control fills no server.
"""
import collections, time
import keelring, _pool
from _job import Job


def test(control):
    pool = _pool.Pool(servers=4, wardens=1)
    if not control:
        hog = Job(pool, "hog")
        pool.net.cut(["hog"], ["n0", "n1", "n3"])
        hog("(c := keelring.Client(pool, lease=60), held := []) and 0")
        count = 4096
        while count:
            if hog.attempt(f"held.append(c.grab({count}, timeout=1.5))")[0] != "ok": count //= 4
    seen = collections.Counter()
    for _ in range(12):
        with keelring.Client(pool.file, timeout=10) as client:
            group = client.join_group("job", keep=600, timeout=20)
            for timeout in (0, .0005, .001, .002, .005) * 6:
                try: client.free_parcels(group.put(bytes(900_000), copies=2, timeout=timeout)); seen["ok"] += 1
                except keelring.PoolFullError: seen["full"] += 1; seen[f"full at {timeout} s"] += 1
                except keelring.BusyError: seen["busy"] += 1
    return bool(seen["full"]), f"{dict(seen)}, with {[it['free'] for it in pool.status()['servers']]} free pages"

_pool.main(test)
