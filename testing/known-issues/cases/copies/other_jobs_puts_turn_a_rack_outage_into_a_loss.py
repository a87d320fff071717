"""Promise 7: a pair outlives any one declared rack. `PartlyLost` is for a second loss in another rack.

Symptom: a rack of two servers dies. `keelring server rack` unites two other servers while another job puts pairs into
its own group. The removal of the dead servers makes an idle, intact group `PartlyLost`. It is a race, so this tries
four pools.

Likely cause: one sealer's `Change::SharesRack` empties the pool-wide table `moved` (state/groups/change.rs), and an
empty table doubts every rack for every group. See journal/bug-other-jobs-puts-doubt-every-rack.md.

--control stops the other job before the change.
"""

import threading
import time

import keelring
from _pool import Pool, attempt, main

DEAD = (0, 2)


def put_pairs(client: keelring.Client, stop: threading.Event) -> None:
    group = client.join_group("other", keep=60)
    while not stop.is_set():
        if isinstance(made := attempt(group.put, b"x", copies=2), keelring.ParcelRef):
            attempt(client.free_parcels, made)


def once(control: bool) -> tuple[bool, str]:
    pool = Pool(servers=6, size="64MiB", flags=("--seats", 64), racks="ababcd")
    client = pool.client(timeout=5)
    group, parcels = client.join_group("job", keep=600), []
    while not all(it["sealed"] for it in pool.status()["servers"]):
        with pool.client() as writer:
            parcels += writer.join_group("job", keep=600).put_many([b"rows"] * 10, copies=2)
    stop = threading.Event()
    threads = [threading.Thread(target=put_pairs, args=(pool.client(timeout=5), stop)) for _ in range(10)]
    for at in DEAD:
        pool.wipe(at)
    for it in threads:
        it.start()
    time.sleep(3)
    if control:
        stop.set()
        time.sleep(1)
    pool.run("server", "rack", 4, "b")
    time.sleep(1)
    stop.set()
    for it in threads:
        it.join()
    for at in DEAD:
        pool.run("server", "drain", at)
    for at in DEAD:
        pool.run("server", "remove", at, "--force", "--stopped")
    time.sleep(5)
    listed = attempt(group.parcels)
    listed = len(listed) if isinstance(listed, list) else repr(listed)
    readable = sum(attempt(client.read_parcel, it) == b"rows" for it in parcels)
    pool.close()
    return listed != len(parcels), f"{len(parcels) - readable} parcels are unreadable, and the list gives {listed}"


def trial(control: bool) -> tuple[bool, str]:
    for _ in range(4):
        is_broken, seen = once(control)
        if is_broken:
            break
    return is_broken, seen


main(trial)
