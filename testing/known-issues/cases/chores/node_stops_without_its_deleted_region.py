"""Promise 5: after a node's orderly restart, holders still have their pages.

Trigger: the directory of a running node's region is deleted, and the node gets SIGTERM. It must wait for the directory,
since it has the only copy of the server's pages. See journal/bug-node-stopped-without-its-region.md.

With --control the directory is made again before the stop.
"""

import shutil
import signal

import keelring
from _pool import CONTROL, Pool, main, sleep_until


def test() -> tuple[bool, str]:
    pool = Pool(1, size="32MiB", start=False)
    (folder := pool.dir / "memory").mkdir()
    pool.start_node(0, region=folder / "region")
    pool.start_warden(0)
    pool.must("format", "--seats", 16)
    client = keelring.Client(pool.file, timeout=10)
    parcel = client.join_group("job", keep=600).put(b"rows")

    shutil.rmtree(folder)
    if CONTROL:
        folder.mkdir()
    pool.nodes[0].send_signal(signal.SIGTERM)
    sleep_until(lambda: pool.nodes[0].poll() is not None, 10)
    folder.mkdir(exist_ok=True)
    pool.stop(pool.nodes[0], how=signal.SIGTERM)
    has_region = (folder / "region").exists()
    pool.start_node(0, region=folder / "region")
    try:
        outcome = client.read_parcel(parcel).decode()
    except keelring.KeelringError as error:
        outcome = type(error).__name__
    return outcome != "rows", f"the node left {'a' if has_region else 'no'} region, and a read gives {outcome}"


main(test)
