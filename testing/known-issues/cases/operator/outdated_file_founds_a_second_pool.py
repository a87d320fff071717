"""Promise: a job never finds its group empty without an error.

Symptom: a server is added, and a job's parcels land on it. The first server loses its memory while the warden is down,
and is formatted with the earlier pool file. A client with that file finds the group empty.

Cause: for a day after `init`, any format founds a pool if no server of its file can be used, and the new pool has the same id.

--control formats with the current file.
"""
from _pool import *


def test() -> tuple[bool, str]:
    import keelring
    pool = Pool(1)
    shutil.copy(pool.file, old := pool.dir / "old.toml")
    pool.start_node(1, spare=True), pool.must("server", "add", pool.at[1]), pool.must("server", "drain", 0)
    with keelring.Client(pool.file) as client:
        assert client.join_group("job", keep=600).put(b"first", key=b"first").server == 1
    pool.stop(pool.wardens[0]), pool.stop(pool.nodes[0]), pool.wipe(0), pool.start_node(0)
    if not CONTROL:
        shutil.copy(old, pool.file)
    code, said = pool.run("format", "--server", 0, "--seats", 64)
    if code:
        return False, said
    pool.start_warden(1), pool.await_wardens(1)
    keys = [key for key, _ in keelring.Client(pool.file).join_group("job", keep=600).parcels()]
    return not keys, f"the job's list is {keys}"


main(test)
