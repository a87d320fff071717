"""Promise 7: a pair outlives any one declared rack. `PartlyLost` is for a second loss in another rack.

Trigger: a rack of two servers dies. Meanwhile `keelring server rack` puts two other servers into one rack. The operator
then removes the dead servers. See journal/bug-one-change-of-racks-doubted-all.md.

--control changes no rack.
"""

import time

from _pool import Pool, attempt, main

DEAD = (0, 2)


def trial(control: bool) -> tuple[bool, str]:
    pool = Pool(servers=5, size="64MiB", flags=("--seats", 64), racks="ababc")
    client = pool.client(timeout=5)
    group, parcels = client.join_group("job", keep=600), []
    while not all(it["sealed"] for it in pool.status()["servers"]):
        with pool.client() as writer:
            parcels += writer.join_group("job", keep=600).put_many([b"rows"] * 10, copies=2)
    for at in DEAD:
        pool.wipe(at)
    if not control:
        pool.run("server", "rack", 4, "b")
    for at in DEAD:
        pool.run("server", "drain", at)
    for at in DEAD:
        pool.run("server", "remove", at, "--force", "--stopped")
    time.sleep(10)
    listed = attempt(group.parcels)
    listed = len(listed) if isinstance(listed, list) else repr(listed)
    readable = sum(attempt(client.read_parcel, it) == b"rows" for it in parcels)
    return listed != len(parcels), f"{len(parcels) - readable} parcels are unreadable, and the list gives {listed}"


main(trial)
