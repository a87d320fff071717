"""Promise: and docs/parcels.md: `OverLimit` means that the group is at an operator's limit.

Symptom: a member puts once while some node restarts. Later another server is drained and removed in good order.
From then on that member counts the removed server's old pages against the group for good, so its puts fail with
`OverLimit` although the group is empty. A new client's put of the same size succeeds.

Cause: crates/protocol/src/client/parcels/groups/entering.rs:156-178. `Member:sizes` is refreshed only while the
client lacks a session with some server, and an entry for a server that has left the pool is never dropped.

Control: no node restarts.
"""

from _pool import *


def trial(control):
    pool = Pool(3, size="512MiB")
    pool.run("limit", "--client", "job", 10000)
    client = pool.client(timeout=5, name="worker")
    group = client.join_group("job", keep=600)
    made = []
    while len(made) < 30:
        reference = group.put(bytes(2**20), one_server=True)
        made.append(reference) if reference.server == 0 else client.free_parcels(reference)
    time.sleep(1.5)
    if not control:
        pool.kill(1)
        time.sleep(1)
    made.append(group.put(b"one more"))
    if not control:
        pool.start(1)
    time.sleep(2)
    client.free_parcels(*made)
    pool.run("server", "drain", 0)
    pool.run("server", "remove", 0, "--wait-s", 40)
    time.sleep(10)
    pages = next(it["pages"] for it in pool.status()["groups"] if it["name"] == "job")
    for _ in range(5):
        if isinstance(outcome := attempt(group.put, bytes(4096 * 4000)), keelring.ParcelRef):
            break
        time.sleep(1)
    other = attempt(pool.client(name="other").join_group("job").put, bytes(4096 * 4000))
    return isinstance(outcome, keelring.LimitError), (
        f"the group has {pages} of 10,000 pages; a put of 4,000 gives {outcome!r}, and a new client's gives {other!r}")


main(trial)
