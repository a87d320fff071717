"""A limit with `--together` bounds a team's pages and parcels, but for a lag of two seconds.

The warden dies, and a client of a team keeps putting parcels. It must count the team itself, and stop.

Control: the warden runs.
"""

import time

import keelring
from _pool import Pool, attempt, main


def trial(control: bool) -> tuple[bool, str]:
    pool = Pool(1, size="128MiB", flags=("--seats", 32))
    pool.run("limit", "4MiB", "--client", "red-*", "--together")
    client = pool.client(name="red-1", timeout=5)
    group = client.join_group("job", keep=600)
    group.put(b"rows")
    time.sleep(3)
    if not control:
        pool.kill_warden(0)
    made, end = 0, time.monotonic() + 20
    while time.monotonic() < end:
        made += isinstance(attempt(group.put, bytes(1 << 20)), keelring.ParcelRef)
    return made > 12, f"the team has sealed {made} MiB under a limit of 4 MiB"


main(trial)
