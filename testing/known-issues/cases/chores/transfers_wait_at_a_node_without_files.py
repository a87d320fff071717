"""Promise: a transfer to a running server takes a few round trips (docs/transfers.md).

Symptom: a node has files for a client's lease, but not for all its channels. Its first two transfers take 10 s.

Cause: a node that is out of files makes room only by disconnecting all its clients, which it does every 10 s.

With --control the node has enough files.
"""

import os
import resource
import time

import keelring
from _pool import CONTROL, Pool, main


def test() -> tuple[bool, str]:
    pool = Pool(1, size="64MiB", flags=("--seats", 64, "--lease-s", 30))
    time.sleep(2)
    node = pool.nodes[0].pid
    limit = sorted({*range(999)} - {*map(int, os.listdir(f"/proc/{node}/fd"))})[500 if CONTROL else 2]
    resource.prlimit(node, resource.RLIMIT_NOFILE, (limit, limit))
    pages = keelring.Client(pool.file).grab(64)
    began = time.monotonic()
    pages.write(bytes(pages.nbytes)), pages.read(size=4096)
    seconds = time.monotonic() - began
    return seconds > 3, f"a large write and a small read took {seconds:.1f} s"


main(test)
