"""Promise: a restart may cost time. A warden that restarts catches up.

Symptom: ONE follower of three voters has a disk that stalls for 6 s, works for 0.5 s, and so on. The other follower is
restarted. The two wardens with good disks then have no leader for as long as the stalls go on.

Cause: crates/warden/src/disk.rs: `hung_until` ends only with a prompt sync over 1 s after the overdue one. So the slow
voter stays silent although its syncs end, and never gives the one vote that would let the restarted warden in.

It needs root and loop devices. --control has stalls of 4 s.
"""
import keelring, threading
from _pool import *


def test():
    pool = Pool(1, size="32MiB", wardens=0)
    sh = lambda *line: subprocess.run(list(map(str, line)), check=True, capture_output=True)
    (disk := pool.dir / "warden1").mkdir()
    sh("mkfs.ext4", "-q", pool.dir / "image", "48M")
    sh("mount", "-o", "loop", pool.dir / "image", disk)
    pool.mounts.append(disk)
    for warden in range(3):
        pool.start_warden(warden)
        if not sleep_until(lambda: pool.health(warden)[0] == 0, 20):
            raise RuntimeError(pool.health(warden))
    client, done = keelring.Client(str(pool.file)), threading.Event()

    def stall():
        while not done.is_set():
            sh("fsfreeze", "-f", disk)
            done.wait(4 if CONTROL else 6)
            sh("fsfreeze", "-u", disk)
            done.wait(0.5)

    def join(name, seconds):
        with contextlib.suppress(keelring.KeelringError):
            return client.join_group(name, timeout=seconds)

    (thread := threading.Thread(target=stall)).start()
    try:
        for number in range(20):
            if not join(f"job-{number}", 10):
                raise RuntimeError("no join with one fault")
            time.sleep(0.5)
        pool.stop(pool.wardens[2])
        pool.start_warden(2)
        began = time.monotonic()
        joined = join("last", 70)
        took = time.monotonic() - began
    finally:
        done.set()
        thread.join()
    return not joined, f"after the restart, a join {'succeeded' if joined else 'failed'} after {took:.1f} s"


main(test)
