"""Promise 7: a second copy is back within 60 s, while there is room.

The leader seals copies through a seat, so `format` must keep one for the wardens even in a region that is full of
pages. A client has the only other seat, and the copy must be restored all the same.

Control: the servers have room to spare.
"""

import bisect
import time

from _pool import Pool, main


def trial(control: bool) -> tuple[bool, str]:
    pool = Pool(3, size="64MiB", flags=("--seats", 1))

    def fails(server: int, pages: int) -> bool:
        return pool.run("format", "--server", server, "--force", "--pages", pages, check=False).returncode != 0

    most = bisect.bisect_left(range(16384), True, lo=15000, key=lambda pages: fails(0, pages)) - 1
    assert not any(fails(server, 15000 if control else most) for server in range(3))
    client = pool.client(timeout=10)
    group = client.join_group("job", keep=600)
    pages = [client.grab(1000) for _ in range(40)]
    group.put(b"rows", copies=2)
    pool.kill(next(at for at, it in enumerate(pool.status()["servers"]) if it["parcel_slots_used"]))
    time.sleep(65)
    lacking = sum(it["lacking_a_copy"] for it in pool.status()["groups"])
    return lacking > 0, f"{lacking} pairs lack a copy after 65 s, beside a client with {1000 * len(pages)} pages"


main(trial)
