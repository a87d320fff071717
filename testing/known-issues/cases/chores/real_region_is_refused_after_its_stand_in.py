"""Promise: a node that is restarted on its own region serves it (docs/restores.md).

Symptom: a node starts without its volume, and so makes a blank region. The operator formats that by mistake. With the
volume back, the node refuses to start.

Cause: the first format of a blank region marks the server's other regions as superseded
(journal/bug-late-volumes-showed-an-older-pool.md).

With --control nobody formats the blank region.
"""

from _pool import CONTROL, Pool, main


def test() -> tuple[bool, str]:
    pool = Pool(3, size="64MiB", start=False)
    (volume := pool.dir / "volume").mkdir()
    pool.start_node(0, region=volume / "region"), pool.start_node(1), pool.start_node(2), pool.start_warden(0)
    pool.must("format", "--seats", 64)
    pool.stop(pool.nodes[0])
    real = volume.rename(pool.dir / "unmounted")
    volume.mkdir()
    pool.start_node(0, region=volume / "region")
    if not CONTROL:
        pool.must("format", "--server", 0)
    pool.stop(pool.nodes[0])
    volume.rename(pool.dir / "hidden"), real.rename(volume)
    if pool.start_node(0, region=volume / "region", may_refuse=True):
        return False, "the node started on its real region"
    return True, f"the node refuses its real region: {pool.log('node0').splitlines()[-1]}"


main(test)
