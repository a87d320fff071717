"""Promise: `Gone` is final (docs/parcels.md).

Trigger: large parcels lie on servers 0 and 1. The wardens lack their link to server 0. Server 1 is drained, removed and
added again, and the group is closed. Nobody may read a parcel that has given `Gone`.

See journal/bug-lost-leaf-needed-a-leader.md. `--control` leaves the drain out.
"""

import time

from _pool import CONTROL, Pool, SetUp, main, now

CALLS = """
def whole():
    got = c.read_parcels([(it, 0, it.nbytes) for it in refs], return_exceptions=True, timeout=2)
    return [type(it).__name__ for it in got]
def piece(at):
    for offset in range(0, refs[at].nbytes, 1 << 20):
        try:
            opened[at].seek(offset)
            if opened[at].read(100) == b"x" * 100:
                return True
        except keelring.KeelringError:
            pass
    return False
"""


def trial() -> tuple[bool, str]:
    pool = Pool(servers=3, wardens=1, size="256MiB")
    job, holder = pool.client("c0"), pool.client("c1")
    pool.must("server", "drain", 2), time.sleep(2)
    # The indexes will take the first place on the new server 1, so the group gets a later one.
    job("earlier = c.join_group('earlier'); earlier.put(b'x', copies=2)")
    job("g = c.join_group('job', keep=600)")
    refs = job("[str(it) for it in [g.put(b'x' * (8 << 20)) for _ in range(20)] if it.server == 0]")
    job("earlier.close()")
    if not refs:
        raise SetUp("no root lies on server 0")
    pool.must("server", "add", pool.address("n2"), tries=10), time.sleep(2)
    pool.cut(["n0"], pool.wardens), time.sleep(3)
    if not CONTROL:
        pool.must("server", "drain", 1)
        pool.must("server", "remove", 1, "--wait-s", 40)
        pool.must("server", "add", pool.address("n1"), tries=10), time.sleep(4)
    for it in job, holder:
        it(f"refs = list(map(Ref, {refs}))"), it(CALLS)
    holder("opened = [c.open_parcel(it, timeout=0.5) for it in refs]")
    if set(job("whole()")) != {"bytes"}:
        raise SetUp("a parcel cannot be read")
    closed, end = job.ask("g.close()")["r"], now() + 35
    while "ParcelGoneError" not in (told := job("whole()")) and now() < end:
        time.sleep(1)
    gone = [at for at, it in enumerate(told) if it == "ParcelGoneError"]
    risen = [at for at in gone if holder(f"piece({at})")]
    return bool(risen), (
        f"The close gave {closed}. Of {len(refs)} parcels, {len(gone)} were gone, and {len(risen)} of those were then "
        f"read. The answers were {set(told)}."
    )


main(trial)
