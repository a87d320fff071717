"""Promise 2: a killed process's pages come back. Running processes learn of a new server from the old ones, "so they
need no new pool file" (docs/operations.md).

Trigger: the wardens' pool file lies on a file system that hangs, for which a named pipe stands in. A server is added,
and a client with pages there is killed. See journal/bug-hung-pool-file-blinded-the-wardens.md.

In the control, the file stays readable.
"""

import os
import re
import shutil
import signal
import time
from pathlib import Path

from _pool import CONTROL, Pool, address, listens, main, stop, until

HOLDER = """
client = keelring.Client(POOL, name="doomed")
pages = [client.grab(256) for _ in range(client.space()["free"] * 9 // 10 // 256)]
print("ready"); input()
"""


def body() -> tuple[bool, str]:
    with Pool(2, "64MiB", wardens=3) as pool:
        theirs = Path(shutil.copy(pool.file, pool.dir / "wardens.toml"))
        for n in range(3):
            pool.warden(n, ("--pool", theirs))
        pool.start(("--seats", 64))
        if not CONTROL:
            os.mkfifo(pool.dir / "pipe"), (pool.dir / "pipe").rename(theirs)
        time.sleep(3)
        at = address()
        pool.spawn([*pool.command, "memnode", "--region", pool.shm / "new", "--size", pool.size, "--listen", at], "new")
        assert until(lambda: listens(at), 10)
        if (added := pool.run("server", "add", at)).returncode:
            return False, f"the addition was refused: {added.stdout.strip()}"
        holder = pool.python(HOLDER)
        assert holder.stdout.readline() == "ready\n", pool.log("client")
        stop(holder, signal.SIGKILL)
        began, used = time.monotonic(), lambda: [it["pages"] - it["free"] for it in pool.status()["servers"]]
        until(lambda: not any(used()), 45, 0.5)
        took, left, doctor = time.monotonic() - began, used(), pool.run("doctor")
        print(*re.findall("(?:FAIL|WARN).*", doctor.stdout), sep="\n")
        return (
            any(left),
            f"{took:.0f} s after the kill, the servers lacked {left} pages, and doctor exited with {doctor.returncode}",
        )


main(body)
