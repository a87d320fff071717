"""Promise 5: after a node's orderly restart, holders still have their pages.

Symptom: the directory of a running node's region is deleted. SIGTERM then stops the node, although it cannot write the
region back, and so has the only copy of the server's pages. A node that waits for the directory holds.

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
