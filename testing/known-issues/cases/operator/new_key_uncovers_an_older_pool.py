"""A node on the wrong region costs time, but no right answer.

A pool is formatted before its volumes are mounted, gets a new key, and is made anew on them, with a new warden.
Later every node starts without its volume, and a new client must get no page of the hidden pool.

The node cannot tell, so it needs another server or a leader. See journal/721-restarted-nodes-vouch-for-nobody.md.

--control hides a blank region.
"""

import keelring
from _pool import CONTROL, Pool, main


def test() -> tuple[bool, str]:
    pool = Pool(1, size="16MiB", start=False)
    volume = pool.dir / "volume"

    def serve(name: str) -> None:
        (pool.dir / name).mkdir(exist_ok=True)
        (pool.dir / name).rename(volume)
        pool.start_node(0, region=volume / "region")

    for name in ["real"] if CONTROL else ["hidden", "real"]:
        serve(name), pool.start_warden(0)
        pool.must("format", "--seats", 64, "--lease-s", 30)
        pool.stop(pool.nodes[0]), pool.stop(pool.wardens[0]), pool.wipe_warden(0)
        volume.rename(pool.dir / name)
        if name == "hidden":
            pool.must("key", "add", "--force")
    serve("hidden")
    try:
        keelring.Client(pool.file, timeout=5).grab(1, timeout=10)
    except keelring.KeelringError as error:
        return False, f"refused: {error}"
    return True, "a client got a page of the hidden pool"


main(test)
