"""Confirmed pairs are missing from a list that has no error, and `status` says that no copy is lacking.

Promise: "A list of a group's parcels is complete, or comes with an error" (promise 6), a list gives `PartlyLost`
once the group may have lost a parcel, and a `lacking_a_copy` of 0 means that no copy is missing.

Symptom: a partition grows. First server 0 is cut off from the wardens, and later server 1 and a writer with it. The
writer still reaches the wardens. Its pairs on those two servers are confirmed. A client on the other side lists the
group, and gets no error and none of those pairs. After both servers are given up, the list still has no error.

Cause: the wardens count both servers as *covered*, since they have replaced all their copies. A sealer must report
each covered server that it uses, but knows those only from the maps that it can read (protocol/src/client/parcels/
sealing.rs, `expect_counted`). Server 1's map names only server 0, and no map of theirs names server 1. So the sealer
uncovers only server 0. The leader finds no pair that lacks a copy, and covers that one again
(control/src/state/groups/exposure.rs, `could_be_mended`).

`--control` leaves the writer its links to the other servers, whose maps name both.
"""

import time

from _pool import CONTROL, Pool, main


def trial() -> tuple[bool, str]:
    pool = Pool(servers=4)
    reader = pool.client("c1")
    writer = pool.client("c0")
    for it in writer, reader:
        it("g = c.join_group('job', keep=600)")
    writer("for _ in range(60): g.put(b'old', key=b'old', copies=2)")
    first, second = "n0", "n1"
    others = pool.wardens + ["c1", "op"]
    pool.cut([first], others), time.sleep(20)
    pool.cut([second], others)
    if not CONTROL:
        pool.cut(["c0"], ["n2", "n3"])
    time.sleep(22)
    writer("new = [g.put(b'new', key=b'new', copies=2) for _ in range(40)]")
    time.sleep(6)
    count = "sum(key == b'new' for key, _ in g.parcels(timeout=5))"
    during, lacking = reader.ask(count), [it["lacking_a_copy"] for it in pool.status()["groups"] if it["name"] == "job"]
    print(f"40 new pairs were confirmed. The other side lists: {during}. lacking_a_copy: {lacking}", flush=True)
    if during["r"] != "ok" or during["v"] == 40:
        return False, "The list was complete, or came with an error."
    for node in first, second:
        pool.kill(node)
    for node in first, second:
        pool.run("server", "drain", pool.address(node))
        pool.must("server", "remove", pool.address(node), "--force", "--stopped", tries=2)
    time.sleep(3)
    reader.ask(count)  # This one may report the reader's lost leases.
    after = reader.ask(count)
    return True, f"A list with no error had {during['v']} of 40 confirmed pairs. After both servers' removal: {after}."


main(trial)
