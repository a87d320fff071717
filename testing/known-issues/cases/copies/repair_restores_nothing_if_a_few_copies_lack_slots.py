"""Promise 7: a pair's second copy is back within 60 s, as long as there is room.

Symptom: one of three servers is lost, and the tables of the other two have slots for most of the lost copies, but not
for all. Not one copy comes back. The leader makes them and throws them away, again and again, and says that "no server
can take them". The loss of a second server would then take thousands of pairs for which there was room.

Cause: as in drain_never_ends_beside_an_empty_server.py. A round fills every table with moved parts, and keeps no slot
for the index that would make them count (crates/control/src/leader/mover/moved_parts.rs).

--control makes fewer pairs, so that all copies fit.
"""

import time

from _pool import Pool, content, main, until


def trial(control: bool) -> tuple[bool, str]:
    pool = Pool(servers=3, wardens=3, size="128MiB", flags=("--seats", 256))
    group = pool.client().join_group("job", keep=600)
    slots = sum(it["parcel_slots"] for it in pool.status()["servers"])
    for _ in range(int(slots * (0.6 if control else 0.68)) // 20):
        group.put_many([content(b"rows", 1000)] * 10, copies=2)
    servers = pool.status()["servers"]
    lost, spare = (
        servers[0]["parcel_slots_used"],
        sum(it["parcel_slots"] - it["parcel_slots_used"] for it in servers[1:]),
    )
    pool.wipe(0)
    time.sleep(20)

    def lacking():
        return next(it["lacking_a_copy"] for it in pool.status()["groups"] if it["name"] == "job")

    is_repaired = until(lambda: lacking() <= lost // 2, 50, pause=1)
    return not is_repaired, f"{lost} copies were lost beside {spare} free slots, and {lacking()} are still lacking"


main(trial)
