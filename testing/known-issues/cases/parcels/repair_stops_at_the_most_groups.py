"""Promise 7: a second copy is back within 60 s, while there is room.

Three servers have as many groups as they can hold, each with one small pair. `status` shows their pages and parcel
tables mostly free. One server dies, and its copies must be replaced.

The two servers that are left need the places that are kept for repairs (journal/891-a-place-for-every-slot.md).
Control: 90 groups.
"""

import time

import keelring
from _pool import Pool, attempt, main


def trial(control: bool) -> tuple[bool, str]:
    pool = Pool(3, size="64MiB", flags=("--seats", 32))
    client, groups = pool.client(timeout=10), []
    while len(groups) < 90 or not control:
        groups.append(client.join_group(f"job-{len(groups)}", keep=600))
        if not isinstance(attempt(groups[-1].put, b"rows", copies=2), keelring.ParcelRef):
            break
    pool.kill(0)
    time.sleep(65)
    lacking = sum(it["lacking_a_copy"] for it in pool.status()["groups"])
    return lacking > 0, f"{lacking} pairs of {len(groups)} groups lack a copy after 65 s"


main(trial)
