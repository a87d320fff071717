"""Promise: the leader moves the parcels off a draining server if the other servers have room for them
(docs/operations.md, docs/parcels.md, promise 7).

Symptom: three servers have small pairs, and their tables are about 90% full, at which `doctor` warns. The operator adds
an empty server that alone has room for all of server 0, and drains server 0. Not one parcel ever moves. The leader
copies them all and throws the copies away, again and again, and logs no reason. The other two servers have hundreds of
free slots and thousands of free pages.

Cause: a round gives moved parts to every host until its table is full. It keeps pages back for the index (`reserve` in
crates/control/src/leader/mover/moved_parts.rs), but no slot. The index of moved pairs must lie in two racks
(`is_stored` in round.rs), and only the new server still has a slot, so the whole round becomes garbage. The next round
does the same.

--control fills the tables only half.
"""

from _pool import Pool, content, main, now, until


def trial(control: bool) -> tuple[bool, str]:
    pool = Pool(servers=3, wardens=3, size="128MiB", flags=("--seats", 256))
    group = pool.client().join_group("job", keep=600)
    slots = sum(it["parcel_slots"] for it in pool.status()["servers"])
    for _ in range(int(slots * (0.5 if control else 0.9)) // 20):
        group.put_many([content(b"rows", 1000)] * 10, copies=2)
    pool.start(3, "160MiB")
    pool.run("server", "add", pool.address(3), "--seats", 256)
    servers = pool.status()["servers"]
    parts = servers[0]["parcel_slots_used"]
    spare = [it["parcel_slots"] - it["parcel_slots_used"] for it in servers[1:]]
    if min(spare) < 50 or spare[-1] < parts + 50:
        raise RuntimeError(f"the other servers have only {spare} free slots for {parts} parts")
    pool.run("server", "drain", 0)
    began = now()

    def left():
        return pool.status()["servers"][0]["parcel_slots_used"]

    until(lambda: left() == 0, 60, pause=1)
    return (
        left(),
        f"after {now() - began:.0f} s, {left()} of {parts} parts are left; the other servers had {spare} free slots",
    )


main(trial)
