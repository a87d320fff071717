"""Promise: a scratch file's pages return when it is deleted.

Another client fills the pool, and a write to a scratch directory waits. Deleting a large file there should make
room, but it frees nothing until the other client returns pages.

Cause: the deletion waits behind the blocked writes (journal/bug-scratch-discarded-intact-files.md).
Control: the other client returns its pages after the deletion has begun.
"""

import contextlib
import os
import subprocess
import time

import keelring
from _pool import CONTROL, MiB, Pool, main


def test() -> tuple[bool, str]:
    with Pool(size="128MiB") as pool, keelring.Client(pool.file) as hog:
        (folder := pool.dir / "scratch").mkdir()
        pool.serve("scratch", "scratch", folder)
        with open(folder / "old", "wb") as old:
            old.write(os.urandom(32 * MiB))
            os.fsync(old)
        held = []
        for count in 256, 1:
            with contextlib.suppress(keelring.PoolFullError, keelring.BusyError):
                while True:
                    held.append(hog.grab(count, timeout=2))
        writer = pool.spawn(
            ["dd", "if=/dev/urandom", f"of={folder}/new", "bs=1M", "count=8", "conv=fsync", "status=none"]
        )
        time.sleep(3)
        assert writer.poll() is None, "the pool is not full"
        deleter = pool.spawn(["rm", folder / "old"])
        if CONTROL:
            hog.close()
        with contextlib.suppress(subprocess.TimeoutExpired):
            writer.wait(15)
        waiting = [name for name, it in [("deletion", deleter), ("write", writer)] if it.poll() is None]
        hog.close()
        assert (writer.wait(20), deleter.wait(20)) == (0, 0)
        return bool(waiting), f"15 s after rm of 32 MiB, these still wait: {waiting}"


main(test)
