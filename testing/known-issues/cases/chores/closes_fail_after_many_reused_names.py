"""Promise 6: a member can close its group, and `recover` leaves a pool that works.

Symptom: the warden's log goes back to a snapshot while the server of many groups is down, and new jobs use those
groups' names again. The server returns, and `recover` runs. After 1,024 closes of the new groups, the next one fails.

Cause: each close makes an older namesake outdated, and the map lists only so many of those
(crates/control/src/state/mod.rs, `OUTDATED_GROUPS_MAX`).

With --control the new jobs have other names.
"""

import os

import keelring
from _pool import CONTROL, Pool, main

GROUPS = 1030
FLAGS = "--seats", 64, "--lease-s", 30


def make_groups(pool: Pool, prefix: str) -> None:
    with keelring.Client(pool.file, timeout=30) as client:
        for number in range(GROUPS):
            client.join_group(f"{prefix}-{number}", keep=3000).put(b"rows")


def test() -> tuple[bool, str]:
    pool = Pool(3, size="256MiB", flags=FLAGS)
    [log] = (pool.dir / "warden0").glob("*.redb")
    pool.stop(pool.wardens[0])
    snapshot = log.read_bytes()
    pool.start_warden(0), pool.await_wardens(1)
    pool.must("server", "drain", 0), pool.must("server", "drain", 1)
    make_groups(pool, "job")

    for process in pool.wardens[0], *pool.nodes.values():
        pool.stop(process)
    log.write_bytes(snapshot)
    for name in os.listxattr(log):
        if name.startswith("user."):
            os.removexattr(log, name)
    for node in 0, 1:
        pool.wipe(node), pool.start_node(node)
    pool.start_warden(0)
    for node in 0, 1:
        pool.must("format", "--server", node, *FLAGS)
    make_groups(pool, prefix := "other" if CONTROL else "job")
    pool.start_node(2)
    pool.must("recover")

    client = keelring.Client(pool.file, timeout=10)
    for number in range(GROUPS):
        group = client.join_group(f"{prefix}-{number}", keep=3000)
        try:
            group.close()
        except keelring.KeelringError as error:
            return True, f"after {number} closes, the next one gave {type(error).__name__}: {error}"
    return False, "every close succeeded"


main(test)
