"""docs/wardens.md: a warden whose disk hangs counts as failed, and a standby replaces it.

Symptom: of three voters and a standby, one voter's disk needs 13 s for each sync. No standby replaces it. Another voter
is then stopped, and jobs cannot join, although the leader and the standby are well.

Cause: `Disk::hangs` (crates/warden/src/disk.rs) forgets an overdue sync as soon as that ends. So the warden is up for 5 s
and silent for 8 s in turn, and never for the 10 s of plan.rs.

It needs root and loop devices. With --control the disk hangs for good, which the fix handles.
"""
import keelring, re, threading
from _pool import *


def test():
    pool = Pool(1, size="32MiB", wardens=0)
    sh = lambda *line: subprocess.run(list(map(str, line)), check=True, capture_output=True)
    (disk := pool.dir / "warden1").mkdir()
    sh("mkfs.ext4", "-q", pool.dir / "image", "48M")
    sh("mount", "-o", "loop", pool.dir / "image", disk)
    pool.mounts.append(disk)
    for warden in range(4):
        pool.start_warden(warden)
        if not sleep_until(lambda: pool.health(warden)[0] == 0, 20):
            raise RuntimeError(pool.health(warden))
    client, done = keelring.Client(str(pool.file)), threading.Event()

    def stall():
        while not done.is_set():
            sh("fsfreeze", "-f", disk)
            done.wait(None if CONTROL else 13)
            sh("fsfreeze", "-u", disk)

    def join(name, seconds):
        with contextlib.suppress(keelring.KeelringError):
            return client.join_group(name, timeout=seconds)

    (thread := threading.Thread(target=stall)).start()
    try:
        for number in range(90):
            if not join(f"job-{number}", 10):
                raise RuntimeError("no join with one fault")
            time.sleep(0.5)
        pool.stop(pool.wardens[2])
        began = time.monotonic()
        joined = join("last", 100)
        took = time.monotonic() - began
        print(pool.run("doctor")[1].partition("the wardens\n")[2])
    finally:
        done.set()
        thread.join()
    return took > 30, f"after one more failure, a join {'succeeded' if joined else 'failed'} after {took:.1f} s"


main(test)
