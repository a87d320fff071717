"""Promise 7: a freed parcel never comes back.

A node must refuse a region on a block device. If it does not, its device and its warden's are saved after an orderly
stop. Both run again, a parcel is freed, the devices are rolled back, and that parcel must stay gone.

See journal/720-regions-only-in-memory.md.
Control: the devices are not rolled back.
"""

import signal
import time

import keelring
from _disk import Disk
from _pool import CONTROL, Pool, main


def test() -> tuple[bool, str]:
    pool = Pool(1, size="16MiB", start=False)
    disks = [Disk(pool, name) for name in ("volume", "warden0")]

    def start() -> None:
        pool.start_node(0, region=disks[0].folder / "region", prefix=("unshare", "--ipc"))
        pool.start_warden(0)

    def stop() -> None:
        time.sleep(2)
        pool.stop(pool.nodes[0], signal.SIGTERM), pool.stop(pool.wardens[0])

    if not pool.start_node(0, region=disks[0].folder / "region", may_refuse=True):
        said = pool.log("node0")
        assert "tmpfs" in said, said
        return False, said
    pool.stop(pool.nodes[0], signal.SIGTERM)
    start(), pool.must("format", "--seats", 16), pool.await_wardens(1)
    with keelring.Client(pool.file) as client:
        parcel = client.join_group("job", keep=600).put(b"rows")
    stop()
    for disk in disks:
        disk.save()
    start(), pool.await_wardens(1)
    with keelring.Client(pool.file) as client:
        client.free_parcels(parcel)
    stop()
    for disk in [] if CONTROL else disks:
        disk.roll_back()
    start(), pool.await_wardens(1)
    try:
        return True, f"the freed parcel reads {keelring.Client(pool.file, timeout=10).read_parcel(parcel)!r}"
    except keelring.KeelringError as error:
        return False, f"refused: {error}"


main(test)
