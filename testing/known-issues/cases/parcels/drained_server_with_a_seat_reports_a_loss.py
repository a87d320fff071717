"""Promise 7: a drain loses no parcel, so the reboot of a drained server makes no group `PartlyLost`.

A server is drained of all parcels while a client still holds a page there, and then reboots. The group's list must
work.

Control: that client closes before the drain.
"""

import time

from _pool import Pool, attempt, main, until


def trial(control: bool) -> tuple[bool, str]:
    pool = Pool(3, size="64MiB", flags=("--seats", 32, "--pages", 4096))
    holder, client = pool.client(), pool.client(timeout=10)
    group = client.join_group("job", keep=600)
    made = [group.put(b"rows", one_server=True) for _ in range(60)]
    # That is more than two servers have.
    pages = [holder.grab(100, timeout=10) for _ in range(85)]
    server = max(range(3), key=lambda at: pool.status()["servers"][at]["parcel_slots_used"])
    if control:
        pages.clear()
        holder.close()
    pool.run("server", "drain", server)
    until(lambda: pool.status()["servers"][server]["parcel_slots_used"] == 0, 30, "the drain")
    time.sleep(12)
    pool.reboot(server)
    pool.run("format", "--server", server, "--seats", 32)
    time.sleep(3)
    assert all(attempt(client.read_parcel, it) == b"rows" for it in made)
    listed = attempt(group.parcels)
    return not isinstance(listed, list), f"all parcels are whole, and the list gives: {listed!s:.200}"


main(trial)
