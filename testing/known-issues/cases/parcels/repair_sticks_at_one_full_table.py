"""Promise 7: the second copy is back within 60 s while there is room.

Symptom: four equal servers with default tables. Server 0 has filled its parcel table with small parcels, and still
has the most free pages. Another server dies for good. Its pairs never get their second copy, although a healthy
server has room and an almost empty table. A second loss, 75 s after the first, then loses confirmed pairs.
A drain sticks in the same way.

Cause: crates/protocol/src/admin/leader/mover/guests.rs:57-72. The porters of four hosts start together, and
each returns at once if it finds no job. The host with the most free pages takes the (last) up to 512 jobs first,
fails, and puts them back when the others have gone. Every later round repeats that. So it does for any other
lasting refusal of that host: no place for the group, no seat, a full file system.

Control: a tenth of the small parcels are freed first.
"""

from _pool import *

PAGES = 40000


def trial(control):
    pool = Pool(1, size="512MiB", flags=("--pages", PAGES))
    client = pool.client(timeout=5)
    small, made = client.join_group("small", keep=600), []
    for count in (200, 1):
        while isinstance(more := attempt(small.put_many, [b"x" * 100] * count), list):
            made += more
    if "another parcel" not in str(more):
        raise RuntimeError(f"the table did not fill: {more!r}")
    for at in (1, 2, 3):
        pool.start(at)
        pool.run("server", "add", pool.addresses[at], "--pages", PAGES)
    time.sleep(2)

    group, pairs = client.join_group("pairs", keep=600), {}
    for number in range(2000):
        key = b"%d" % number
        if len(pairs) < 60 and isinstance(
                made_one := attempt(group.put, content(key, 50000), key=key, copies=2), keelring.ParcelRef):
            pairs[key] = made_one
    # Other jobs use about half of each new server.
    bulk = client.join_group("bulk", keep=600)
    while True:
        free = [server["free"] for server in pool.status()["servers"]]
        wanted = {at for at in (1, 2, 3) if free[at] > free[0] - 5000}
        if not wanted:
            break
        for _ in range(12):
            one = attempt(bulk.put, bytes(2**20), one_server=True)
            if isinstance(one, keelring.ParcelRef) and one.server not in wanted:
                client.free_parcels(one)
    if control:
        client.free_parcels(*made[::10])
    client.close()
    client = pool.client(timeout=5)
    group = client.join_group("pairs")

    pool.kill(1)
    lacking = lambda: sum(it["lacking_a_copy"] for it in pool.status()["groups"])
    time.sleep(25)
    until(lambda: not lacking(), 50, pause=1)
    left = lacking()
    room = {it["server"]: (it["free"], it["parcel_slots"] - it["parcel_slots_used"])
            for it in pool.status()["servers"] if it["reachable"]}
    print("free pages and free slots:", room)
    print(pool.log("warden0"))

    pool.run("server", "drain", 1, check=False)
    pool.run("server", "remove", 1, "--force")
    time.sleep(3)
    pool.reboot(2)
    pool.run("format", "--server", 2)
    time.sleep(3)
    outcomes = {key: attempt(client.read_parcel, reference) for key, reference in pairs.items()}
    lost = [key for key, it in outcomes.items() if it != content(key, 50000)]
    return left or lost, (f"{left} of {len(pairs)} pairs lack a copy 75 s after one server died, "
                          f"and {len(lost)} are lost when the next server reboots")


main(trial)
