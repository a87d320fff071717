"""Promises: a drain loses no parcel, and `PartlyLost` says that a group may have lost one.

Symptom: a server is drained for maintenance until `status` shows no part there. While it is down, every list
of a group that once sealed single copies there fails. After its reboot, each such group is `PartlyLost` for good
(in Python a `LostError`, which means that the data no longer exists), although every parcel is whole.

Cause: an emptied share stays in `Group:shares` and `Exposure:singles` until the server is removed. So
crates/protocol/src/map/groups/exposure.rs:61 reports a loss, and client/parcels/groups/listing.rs:137 needs the server.

Control: the server is also removed before its reboot, and added again afterwards.
"""

from _pool import *


def trial(control):
    pool = Pool(3, size="512MiB")
    client = pool.client(timeout=5)
    group = client.join_group("job", keep=600)
    made = {key: group.put(content(key, 5000), key=key, one_server=True) for key in (b"%d" % it for it in range(60))}
    pool.run("server", "drain", 0)
    is_empty = lambda it: it["parcel_slots_used"] == 0 and it["free"] == it["pages"]
    until(lambda: is_empty(pool.status()["servers"][0]), 30, "the drain")
    time.sleep(12)
    if control:
        pool.run("server", "remove", 0, "--wait-s", 20)
    pool.kill(0)
    during = attempt(group.parcels)
    pool.reboot(0)
    if not control:
        until(lambda: pool.run("health", "--server", 0, check=False).returncode == 0, 40, "the wardens' format", 1)
    pool.run("server", "add", pool.addresses[0])
    time.sleep(2)
    whole = sum(attempt(client.read_parcel, reference) == content(key, 5000) for key, reference in made.items())
    after = attempt(group.parcels)
    show = lambda it: f"{len(it)} parcels" if isinstance(it, list) else repr(it)
    return not isinstance(after, list) or dict(after) != made, (
        f"{whole} of {len(made)} parcels are whole; the list gave {show(during)} during the reboot, and {show(after)} after it")


main(trial)
