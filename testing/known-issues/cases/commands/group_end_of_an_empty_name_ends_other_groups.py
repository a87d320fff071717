"""Promise: `group end NAME` ends that group. A group lasts while a member runs, a name has 1 to 64 bytes, and
confirmed data is never lost.

Symptom: a script runs `keelring group end "$JOB" --yes` with the variable unset. In an upgraded pool in which a drain
has used the places that are kept for it, the command ends a running job's group, and exits with 0.

Cause: such places have no label (crates/protocol/src/layout/areas.rs, `labelled`), so a snapshot shows their shares
under the empty name. `end` (crates/cli/src/group.rs) adds the id of every share whose name matches, even if the wardens
know that id under another name.

Control: the pool was made by this release. The command then says that there is no such group.
"""

from _pool import CONTROL, Client, Pool, main


def test() -> tuple[bool, str]:
    pool = Pool(2, old=not CONTROL, flags=("--seats", 2, "--parcel-slots", 160))
    if not CONTROL:
        pool.install_this_release()
        pool.must("upgrade")
    job = Client(pool)
    refs = {
        name: job.must("put", job.must("join", name, 30_000), name, 1000, 1) for name in (f"job{n}" for n in range(70))
    }
    pool.must("server", "drain", 1), pool.must("server", "remove", 1, "--wait-s", 60)
    assert all(job.must("read", ref, name) == "right" for name, ref in refs.items())
    code, _ = pool.run("group", "end", "", "--yes")
    gone = sum(job.patiently("read", ref, name)[0] == "GONE" for name, ref in refs.items())
    return gone > 0, f"the command gave {code}, and the parcels of {gone} of a running client's 70 groups are gone"


main(test)
