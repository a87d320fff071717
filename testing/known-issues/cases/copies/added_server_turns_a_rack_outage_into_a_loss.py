"""Promise 7: a parcel with two copies outlives any one declared rack, and its second copy is back once there is room.
While its servers are silent, a list of a group of pairs is complete (docs/parcels.md). `PartlyLost` is for a second
loss in another rack.

Symptom: one of two racks dies, so no repair has room. The operator adds a server with `--rack`, which is what the
leader's log advises. From that moment the group's list, which has worked through the outage, gives `Busy`, and it still
does after the repair. When the operator removes the dead servers, the group becomes `PartlyLost` for good, although
every parcel has both copies.

Cause: `Groups::follow` (crates/control/src/state/groups/recovery.rs) sets `may_share_racks` on every group of pairs
when any member gets a rack, even a new server that has no part. `Exposure::may_be_twins` (exposure.rs) then takes any
two servers for twins. So `could_be_mended` never clears the flag beside two silent servers of one rack, and `lose`
takes the second for a loss in another rack.

--control adds the same server without `--rack`.
"""

import time

from _pool import Pool, attempt, content, main, until

DEAD = (0, 2)


def trial(control: bool) -> tuple[bool, str]:
    pool = Pool(servers=5, wardens=3, size="128MiB", flags=("--seats", 256), racks="ababb")
    client = pool.client(timeout=5)
    group = client.join_group("job", keep=600)
    parcels = {}
    for writer in range(20):
        with pool.client() as other:
            rows = [content(b"%d.%d" % (writer, n), 9000) for n in range(10)]
            parcels.update(zip(other.join_group("job", keep=600).put_many(rows, copies=2), rows, strict=False))
    if not all(pool.status()["servers"][at]["sealed"] for at in DEAD):
        raise RuntimeError("a server of the first rack has no copy")

    def listing():
        outcome = attempt(group.parcels)
        return len(outcome) if isinstance(outcome, list) else type(outcome).__name__

    for at in DEAD:
        pool.wipe(at)
    time.sleep(16)
    if (before := listing()) != len(parcels):
        raise RuntimeError(f"the list during the outage gave {before}")
    pool.start(5)
    pool.run("server", "add", pool.address(5), *([] if control else ["--rack", "c"]))
    until(lambda: pool.status()["servers"][5]["sealed"] >= 3 * len(parcels), 60, "the repair", pause=1)
    time.sleep(10)
    repaired = listing()
    for at in DEAD:
        pool.run("server", "drain", at)
        pool.run("server", "remove", at, "--force", "--stopped")
    time.sleep(10)
    removed = listing()
    readable = sum(attempt(client.read_parcel, it) == data for it, data in parcels.items())
    return (repaired, removed) != (before, before), (
        f"the list gives {before} in the outage, {repaired} after the addition and the repair, "
        f"and {removed} after the removals; {readable} of {len(parcels)} parcels are readable"
    )


main(trial)
