"""Promise: "A drained server may also reboot without being removed, once the leader has seen it empty", and only a
second loss "before the repair has ended" makes a group of pairs `PartlyLost` (docs/parcels.md, promise 7).

Symptom: two servers are drained, and are switched off once they are empty. While they are off, no repair counts as
ended. One server is lost, removed and repaired in full. When a second one is lost and removed well after that, the
group is `PartlyLost` for good, although every parcel can be read. Between the two losses, `status` says that every part
lacks a copy.

Cause: an emptied server stays in the group's `exposure.pairs`. `Exposure::could_be_mended`
(crates/control/src/state/groups/exposure.rs) takes two such silent servers for possible twins of each other, and of any
lost server. It does not ask `is_emptied`, as lists and losses do. So `lost` is never cleared.

--control leaves the drained servers' nodes running.
"""

import time

from _pool import Pool, attempt, content, main, until


def trial(control: bool) -> tuple[bool, str]:
    pool = Pool(servers=8, wardens=3, size="64MiB", flags=("--seats", 256))
    client = pool.client(timeout=5)
    group, parcels = client.join_group("job", keep=600), {}

    def sealed():
        return [it.get("sealed") for it in pool.status()["servers"]]

    def listing():
        outcome = attempt(group.parcels)
        return len(outcome) if isinstance(outcome, list) else type(outcome).__name__

    def lose(at):
        pool.wipe(at)
        pool.run("server", "drain", at)
        pool.run("server", "remove", at, "--force", "--stopped")

    while len(parcels) < 200 or not all(sealed()):
        with pool.client() as other:
            rows = [content(b"%d" % (len(parcels) + n), 9000) for n in range(10)]
            parcels.update(zip(other.join_group("job", keep=600).put_many(rows, copies=2), rows, strict=False))
    for at in (0, 1):
        pool.run("server", "drain", at)
    until(lambda: sealed()[:2] == [0, 0], 30, "the drains", pause=1)
    time.sleep(5)
    for at in () if control else (0, 1):
        pool.wipe(at)
    time.sleep(16)
    lose(2)
    until(lambda: sum(filter(None, sealed())) >= 6 * len(parcels), 60, "the repair", pause=1)
    time.sleep(20)
    job = next(it for it in pool.status()["groups"] if it["name"] == "job")
    lose(3)
    time.sleep(10)
    listed = listing()
    readable = sum(attempt(client.read_parcel, it) == data for it, data in parcels.items())
    return listed != len(parcels), (
        f"20 s after the repair, status has lacking_a_copy = {job['lacking_a_copy']}; after a later loss the list "
        "gives "
        f"{listed}, and {readable} of {len(parcels)} parcels are readable"
    )


main(trial)
