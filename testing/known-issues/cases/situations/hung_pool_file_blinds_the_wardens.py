"""Promise 2: a killed process's pages are back in 9 s. Running processes learn of a new server from the old ones,
"so they need no new pool file" (docs/operations.md).

Symptom: the wardens' pool file lies on a file system that hangs, such as a hard NFS mount. A named pipe stands in for
that here. The wardens go on voting and deciding, so an operator can add a server. But no warden ever watches it, and a
killed client's pages there do not come back.

Cause: `WardenCore::supervise` (crates/keelring/src/admin/warden.rs) reads the pool file for new keys on the very thread
that calls `crew.follow`. Clients and nodes read it on a thread of its own.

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
            took > 11,
            f"{took:.0f} s after the kill, the servers lacked {left} pages, and doctor exited with {doctor.returncode}",
        )


main(body)
