"""Promise 5: after an outage, a server's contents are intact.

For a while, a server's address leads to a blank clone with the same machine id, host name and network card.
The wardens format the clone, so there are two regions for one server, and one's parcels are lost.

Cause: such a node reads just what it would read after a reboot (journal/bug-cloned-machine-passed-for-a-reboot.md).
Control: the clone has another host name.
"""

import shutil
import time

import keelring
from _pool import CONTROL, Pool, main, sleep_until


def test() -> tuple[bool, str]:
    pool = Pool(1, size="32MiB", start=False)
    (volume := pool.dir / "volume").mkdir()
    # A pod's id stands for a machine's boot id.
    for machine in "original", "clone":
        (pool.dir / machine).write_text(machine)

    def start(machine: str, *prefix: str) -> None:
        pool.start_node(0, "--ends-with-pod", pool.dir / machine, region=volume / "region", prefix=prefix)

    def put() -> keelring.ParcelRef:
        with keelring.Client(pool.file) as client:
            return client.join_group("job", keep=600).put(b"rows")

    start("original"), pool.start_warden(0)
    pool.must("format", "--seats", 16, "--lease-s", 30), pool.await_wardens(1)
    parcels = [put()]
    pool.stop(pool.nodes[0])
    away = volume.rename(pool.dir / "away")
    volume.mkdir()
    rename = "hostname clone" if CONTROL else "true"
    start("clone", "unshare", "--ipc", "--uts", "sh", "-c", rename + ' && exec "$0" "$@"')
    if sleep_until(lambda: pool.run("health", "--server", 0)[0] == 0, 30, 1):
        parcels.append(put())
    pool.stop(pool.nodes[0])
    shutil.rmtree(volume)
    away.rename(volume)
    start("original")
    time.sleep(3)
    client = keelring.Client(pool.file, timeout=10)
    reads = client.read_parcels([(it, 0, 4) for it in parcels], return_exceptions=True)
    return any(it != b"rows" for it in reads), f"the confirmed parcels give {reads}"


main(test)
