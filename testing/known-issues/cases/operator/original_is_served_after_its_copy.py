"""Promise: a freed parcel never comes back.

A copy of a region is served with `--assume-current` in another IPC namespace, and a parcel is freed there.
That node cannot see the original's folder, as on another machine.
The pool has one server. Its warden stops, and the original starts with no flag. It must not serve that parcel.

Only the wardens know of the copy, so the node waits for them. See journal/721-restarted-nodes-vouch-for-nobody.md.

--control serves the copy in the original's namespace.
"""

import shutil
import signal
import time

from _pool import CONTROL, Pool, main


def test() -> tuple[bool, str]:
    import keelring

    pool = Pool(1, start=False)
    (volume := pool.dir / "volume").mkdir()
    pool.start_node(0, region=volume / "region"), pool.start_warden(0)
    pool.must("format", "--seats", 64), pool.await_wardens(1)
    with keelring.Client(pool.file) as client:
        first = client.join_group("job", keep=600).put(b"first", key=b"first")
    pool.stop(pool.nodes[0], signal.SIGTERM)
    shutil.copy(volume / "region", pool.dir / "copy")
    away = volume.rename(pool.dir / "away")
    assert pool.start_node(
        0, "--assume-current", region=pool.dir / "copy", prefix=() if CONTROL else ("unshare", "--ipc")
    )
    with keelring.Client(pool.file) as client:
        client.free_parcels(first)
    time.sleep(2)
    pool.stop(pool.nodes[0], signal.SIGTERM)
    pool.stop(pool.wardens[0])
    away.rename(volume)
    if not pool.start_node(0, region=volume / "region", may_refuse=True):
        return False, pool.log("node0").splitlines()[-1]
    try:
        return True, f"the freed parcel reads {keelring.Client(pool.file, timeout=5).read_parcel(first)}"
    except keelring.KeelringError as error:
        return False, f"refused: {error}"


main(test)
