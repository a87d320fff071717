"""Promise 7: a drain ends while other servers have room for the parcels.

A pair lies on servers 0 and 1. Server 1 is full and a new one is empty, and the drain of server 0 never ends.

Cause: the index of moved pairs must lie in two racks (mover/round.rs, `is_stored`), and the second has no page.
Control: server 1 has room.
"""

import keelring
from _pool import Pool, attempt, main


def trial(control: bool) -> tuple[bool, str]:
    pool = Pool(2, size="64MiB", flags=("--seats", 32))
    with pool.client() as client:
        client.join_group("job", keep=600).put(b"rows", copies=2)
        filler = client.join_group("filler", keep=600)
        for size in () if control else (400_000, 40_000, 4096):
            while isinstance(attempt(filler.put, bytes(size)), keelring.ParcelRef):
                pass
    pool.start(2, size="256MiB")
    pool.run("server", "add", pool.addresses[2])
    pool.run("server", "drain", 0)
    is_stuck = pool.run("server", "remove", 0, "--wait-s", 20, check=False).returncode != 0
    return is_stuck, "the drain has not ended after 20 s" if is_stuck else "the drain has ended"


main(trial)
