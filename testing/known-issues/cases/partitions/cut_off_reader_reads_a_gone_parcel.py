"""A client reads a pair after another client was told that it is `Gone`.

Promise: "A freed parcel never comes back" (promise 7). A close that gives up on a silent server has ended the group
all the same, and `Gone` means that the parcel no longer exists (docs/parcels.md).

Symptom: a reader is cut off together with one server. The wardens restore that server's copies elsewhere. The group
then ends, by a close that gives `Unreachable`, or with `--expiry` by its keep time, when no call fails at all. A client
on the large side gets `ParcelGoneError`. Afterwards the cut-off reader reads the same parcels, for as long as the cut
lasts.

Cause: the repair leaves the silent server's copy as a stray. A free must reach that stray, and a reader that finds a
marked root looks for it too (crates/protocol/src/client/parcels/lookup.rs, `find`, `is_marked`). But a reader that
finds both indexed copies missing, as after a group's end, says `Gone` without asking the stray's server.

The script also checks that no close and no free of such a parcel succeeds during the cut. `--control` makes no cut.
"""

import sys
import time

from _pool import CONTROL, Pool, main

LOOK = """
def look():
    got = c.read_parcels([(it, 0, 100) for it in refs], return_exceptions=True, timeout=2)
    return ["read" if it == b"%100d" % i else type(it).__name__ for i, it in enumerate(got)]
"""


def trial() -> tuple[bool, str]:
    pool = Pool(servers=4)
    job, reader = pool.client("c0"), pool.client("c1")
    job("g = c.join_group('job')")
    refs = job("[str(g.put(b'%100d' % i, copies=2)) for i in range(40)]")
    for client in job, reader:
        client(f"refs = list(map(Ref, {refs}))"), client(LOOK)
        assert set(client("look()")) == {"read"}
    if not CONTROL:
        pool.cut(["n0", "c1"])
        time.sleep(5)
    pool.until(lambda: all(it["lacking_a_copy"] == 0 for it in pool.status()["groups"]), 70, "the repair")
    if "--expiry" in sys.argv:
        ending = "the group's keep time ran out"
        job("g.leave()")
        time.sleep(12)
    else:
        ending = f"the close gave {job.ask('g.close()')['r']}"
    told, then = job("look()"), reader("look()")
    risen = [i for i in range(len(refs)) if told[i] == "ParcelGoneError" and then[i] == "read"]
    readable = [i for i in range(len(refs)) if then[i] == "read"]
    freed = [i for i in readable[:6] if job.ask(f"c.free_parcels(refs[{i}], timeout=1)")["r"] == "ok"]
    after_free = [i for i, it in enumerate(reader("look()")) if it == "read" and i in freed]
    after_close = readable if ending == "the close gave ok" else []
    return risen or after_free or after_close, (
        f"After {ending}, {told.count('ParcelGoneError')} of 40 parcels were gone for one client, and another then "
        "read "
        f"{len(risen)} of those. It read {len(after_free)} after a free and {len(after_close)} after a close that "
        "succeeded."
    )


main(trial)
