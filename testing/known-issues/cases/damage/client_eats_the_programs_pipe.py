"""Promise: the library touches only its own files, so a program's other input arrives whole.

Trigger: a program keeps the pool's key off the disk, and connects by /dev/fd/N of a memfd, which it then closes. A
later pipe gets that number, and an operator asks all clients to read their files.
See journal/bug-client-read-its-file-unasked.md.

With --control the program keeps the memfd open.
"""

import os
import subprocess
import sys
import time

import keelring
from _pool import CONTROL, Pool, main

ROWS = 2000
SOURCE = f"import time\nfor n in range({ROWS}): print(n, flush=True); time.sleep(0.004)"


def test() -> tuple[bool, str]:
    pool = Pool(1, size="32MiB", wardens=1, flags=("--seats", 16))
    secret = os.memfd_create("pool")
    os.write(secret, pool.file.read_bytes())
    client = keelring.Client(f"/dev/fd/{secret}")
    client.grab(1, timeout=5)
    time.sleep(3)
    if not CONTROL:
        os.close(secret)
    source = subprocess.Popen([sys.executable, "-c", SOURCE], stdout=subprocess.PIPE)
    pool.children.append(source)
    pool.run("key", "status")
    rows = sum(1 for _ in source.stdout)
    return rows != ROWS, f"the program got {rows} of {ROWS} rows (memfd {secret}, pipe {source.stdout.fileno()})"


main(test)
