"""Promise 6: a list is complete, or comes with an error.

Symptom: the warden's file system goes back to a snapshot, and the only server loses its memory. A job that then joins
its confirmed group by name finds the group empty, with no error.

Cause: nothing tells the warden that from a power cut at the time of the snapshot
(journal/bug-restored-log-passed-for-current.md).

With --control the warden keeps its log.
"""

import os

import keelring
from _pool import CONTROL, Pool, main, sleep_until


def test() -> tuple[bool, str]:
    # Each start of a node then counts as a reboot.
    os.environ["KEELRING_ENDS_WITH_POD"] = "/proc/sys/kernel/random/uuid"
    pool = Pool(1, size="16MiB")
    [log] = (pool.dir / "warden0").glob("*.redb")
    pool.stop(pool.wardens[0])
    snapshot = log.read_bytes()
    pool.start_warden(0)
    with keelring.Client(pool.file) as client:
        client.join_group("job", keep=600).put(b"rows")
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
            with keelring.Client(pool.file, timeout=5) as client:
                return True, f"the job lists {len(client.join_group('job', keep=600).parcels())} parcels"
        except keelring.LostError as error:
            return False, f"the job is told: {error}"
        except keelring.KeelringError:
            return None

    return sleep_until(verdict, 60) or (False, "the job gets no list")


main(test)
