"""A list is complete, or comes with an error.

The warden's file system goes back to a snapshot, and the only server loses its memory. Nothing tells the warden that
from a power cut at the time of the snapshot (journal/bug-restored-log-passed-for-current.md). A member that has kept
running must still get an error, and never an empty group.

--control keeps the log.
"""

import os

import keelring
from _pool import CONTROL, Pool, main, sleep_until


def test() -> tuple[bool, str]:
    pool = Pool(1, size="16MiB")
    [log] = (pool.dir / "warden0").glob("*.redb")
    pool.stop(pool.wardens[0])
    snapshot = log.read_bytes()
    pool.start_warden(0)
    client = keelring.Client(pool.file)
    group = client.join_group("job", keep=600)
    group.put(b"rows")
    pool.stop(pool.wardens[0])
    pool.stop(pool.nodes[0])
    pool.wipe(0)
    if not CONTROL:
        log.write_bytes(snapshot)
        for name in os.listxattr(log):
            if name.startswith("user."):
                os.removexattr(log, name)
    pool.start_node(0)
    pool.start_warden(0)

    def verdict() -> tuple[bool, str] | None:
        try:
            return True, f"the job lists {len(group.parcels())} parcels"
        except keelring.LostError as error:
            return False, f"the job is told: {error}"
        except keelring.KeelringError:
            return None

    if not (found := sleep_until(verdict, 60)):
        raise RuntimeError("the server was not formatted")
    return found


main(test)
