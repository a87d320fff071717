"""Promise 7: a pair's second copy is back within 60 s while there is room, so it outlives a later loss too.

Trigger: 333 servers with long names nearly fill the pool's map. One of a pair's servers dies, and later the other.

See journal/bug-full-map-stopped-every-repair.md. `--control` has one server fewer.
"""

import time

import _pool
from _pool import Job, Pool, now, say


def name(i):
    return ".".join([f"mem{i:04}-".ljust(61, "x"), "x" * 62, "x" * 62, "x" * 61])


def test(control: bool) -> tuple[bool, str]:
    pool = Pool(332 if control else 333, 1, "8MiB", ("--seats", 16), name=name)
    job = Job(pool)
    job("(pair := (group := (client := keelring.Client(pool)).join_group('job')).put(b'precious', copies=2)).server")

    def group():
        return next(it for it in pool.status()["groups"] if it["name"] == "job")

    first, second = group()["servers"]
    say(f"the pair lies on servers {first} and {second}")
    pool.kill(f"n{first}")
    began = now()
    time.sleep(18)
    while (lacking := group()["lacking_a_copy"]) and now() < began + 70:
        time.sleep(5)
    waited = now() - began
    say(*[it for it in pool.log("w0").splitlines() if "cannot be moved" in it][:1])
    pool.kill(f"n{second}")
    outcome = job.attempt("client.read_parcel(pair, timeout=8).decode()")
    return outcome != ["ok", "precious"], (
        f"in an empty pool, {lacking} parcel lacked a copy {waited:.0f} s after a server's death, "
        f"and after a second one's the read gave {outcome}"
    )


_pool.main(test)
