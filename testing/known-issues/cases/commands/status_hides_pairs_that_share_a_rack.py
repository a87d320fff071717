"""Promise: a parcel that was confirmed with two copies outlives any one declared rack. `status` shows how much
the leader has left to do, and a `lacking_a_copy` of 0 means that no copy is missing.

Symptom: racks are declared in a pool that already has pairs, and the second rack has no room for those that lie wholly
in the first. The commands succeed. A minute later `status` and `doctor` still say nothing of these pairs, and
`lacking_a_copy` is 0. The first rack then fails, and they are lost. With room, the same holds while the moves last.

Cause: the leader counts only repairs, and not moves out of a shared rack (crates/control/src/leader/mover/jobs.rs,
`lacking`). `has_all_copies` ignores `may_share_racks` (crates/control/src/state/groups/exposure.rs), and no command
shows that flag (crates/cli/src/view/groups.rs, `add_records`).

It holds if `lacking_a_copy` is above 0 or uncounted, if `doctor` fails or has a new warning, or if no pair is lost.

Control: the second rack has room.
"""

import re
import time

from _pool import CONTROL, Client, Pool, main


def complaints(pool):
    """Whether `doctor` fails, and its warnings without their numbers. That a server is full says nothing of copies."""
    code, said = pool.run("doctor")
    warnings = {re.sub(r"[\d,.]+", "", it.strip()) for it in said.splitlines() if it.split()[:1] == ["WARN"]}
    return code != 0, {it for it in warnings if not it.endswith("pages are in use: grabs will be refused; add memory")}


def test() -> tuple[bool, str]:
    pool = Pool(4, size="256MiB", start=False)
    pool.start_node(0), pool.start_node(1)
    pool.size = pool.size if CONTROL else "48MiB"
    pool.start_node(2), pool.start_node(3)
    for warden in pool.warden_at:
        pool.start_warden(warden)
    pool.must("format", "--seats", 64)
    pool.await_wardens(3)
    job = Client(pool)
    group = job.must("join", "nightly", 3000)
    parcels = {f"part{n}": job.must("put", group, f"part{n}", 500_000, 2) for n in range(300)}
    job.end()
    # A warning that is there already has nothing to do with racks.
    fails, usual = complaints(pool)
    if fails:
        raise RuntimeError("doctor fails before any rack is declared")
    for server, rack in enumerate(("east", "east", "west", "west")):
        pool.must("server", "rack", server, rack)
    time.sleep(65)
    view = next(it for it in pool.status()["groups"] if it["name"] == "nightly")
    lacking = view["lacking_a_copy"] if view["copies_are_counted"] else "uncounted"
    fails, warnings = complaints(pool)
    doctor_tells = fails or bool(warnings - usual)
    is_told = lacking != 0 or doctor_tells

    pool.stop(pool.nodes[0], pool.nodes[1])
    for node in (0, 1):
        pool.wipe(node)
    pool.must("recover", "--lost", 0, "--lost", 1)
    job = Client(pool)
    lost = sum(job.patiently("read", ref, key, seconds=3)[:2] != ("OK", "right") for key, ref in parcels.items())
    seen = (
        f"lacking_a_copy was {lacking}, doctor failed or warned: {doctor_tells}, and the loss of one declared rack "
        f"took {lost} of 300 pairs"
    )
    return lost > 0 and not is_told, seen


main(test)
