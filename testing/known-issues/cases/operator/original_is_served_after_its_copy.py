"""Promise: a freed parcel never comes back.

Symptom: a copy of a region is served with `--assume-current` in another IPC namespace, and a parcel is freed there.
The original then starts with no flag, and serves that parcel.

Cause: the mark that supersedes the original reaches only the copy's own IPC namespace.

--control serves the copy in the original's namespace.
"""
import shutil
from _pool import *


def test():
    import keelring
    pool = Pool(1)
    with keelring.Client(pool.file) as client:
        first = client.join_group("job", keep=600).put(b"first", key=b"first")
    pool.stop(pool.nodes[0], signal.SIGTERM)
    shutil.copy(pool.region(0), pool.dir / "copy")
    assert pool.start_node(0, "--assume-current", region=pool.dir / "copy", prefix=() if CONTROL else ("unshare", "--ipc"))
    with keelring.Client(pool.file) as client:
        client.free_parcels(first)
    time.sleep(2)
    pool.stop(pool.nodes[0], signal.SIGTERM)
    if not pool.start_node(0, may_refuse=True):
        return False, pool.log("node0").splitlines()[-1]
    try:
        return True, f"the freed parcel reads {keelring.Client(pool.file, timeout=5).read_parcel(first)}"
    except keelring.KeelringError as error:
        return False, f"refused: {error}"


main(test)
