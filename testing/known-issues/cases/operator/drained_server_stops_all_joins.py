"""A restart may cost time, but the pool carries on beside a dead minority.

Symptom: server 0 of three is draining and well, and server 1 is down. The lone warden restarts on its current disk.
No job can join until server 1 returns or is removed.

Cause: `weigh` in crates/protocol/src/admin/leader/adoption.rs counts no draining server's mark. That server may have been
removed by force, which only the dead one knows. A removal would have to need half of the servers from before it.

--control drains nothing.
"""
import keelring
from _pool import *


def test() -> tuple[bool, str]:
    pool = Pool(3, size="16MiB")

    def can_join() -> bool:
        with contextlib.suppress(keelring.KeelringError), keelring.Client(str(pool.file), timeout=3) as client:
            client.join_group("job")
            return True
        return False

    if not sleep_until(can_join, 20):
        raise RuntimeError("no join before the restart")
    if not CONTROL:
        pool.must("server", "drain", 0)
    time.sleep(2)
    pool.stop(pool.nodes[1])
    pool.stop(pool.wardens[0])
    pool.start_warden(0)
    return (False, "jobs join") if sleep_until(can_join, 30) else (True, "no job can join")


main(test)
