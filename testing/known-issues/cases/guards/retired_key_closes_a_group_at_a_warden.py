"""Promise: a retired key admits nobody, and `key status` shows when the change is complete.

Symptom: the last copy of the pool file misses a warden's machine. `key status` exits with 0, and says
"accepts only the newest key" in every line. `doctor` passes too. A client that has only the retired
key, and that every node refuses, then closes a group, which destroys another client's parcels.

Cause: crates/cli/src/key.rs:125 asks only the nodes. crates/verbs/src/rpc.rs:109 rightly goes by the
warden's own file, but nothing reports that this file still has the old key.
"""
import keelring
from _pool import *


def test():
    pool = Pool(servers=2, wardens=0)
    wardens_file, intruders_file = pool.dir / "warden.toml", pool.dir / "intruder.toml"
    for copy in wardens_file, intruders_file:
        shutil.copy(pool.file, copy)
    pool.start_warden(0, "--pool", wardens_file)
    pool.await_wardens(1)
    owner = keelring.Client(pool.file, timeout=8)
    group = owner.join_group("job", keep=600)
    reference = group.put(b"precious", copies=2)
    intruder = keelring.Client(intruders_file, timeout=5)
    theirs = intruder.join_group("job")

    pool.must("key", "add")
    shutil.copy(pool.file, wardens_file)
    pool.must("key", "retire", "--force", "--wait-s", 2)
    if CONTROL:
        shutil.copy(pool.file, wardens_file)
    time.sleep(12)
    code, said = pool.run("key", "status")
    if code != 0 or any("only the newest key" not in line for line in said.splitlines()):
        return False, f"key status does not call the change complete: {said}"
    doctor = pool.run("doctor")[0]
    with contextlib.suppress(keelring.KeelringError):
        theirs.close()
    time.sleep(2)
    try:
        return owner.read_parcel(reference) != b"precious", "the retired key closed nothing"
    except keelring.LostError as error:
        return True, f"key status passed and doctor gave {doctor}, but the retired key closed the group: {error!r}"


main(test)
