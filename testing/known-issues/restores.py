"""A restore that a node cannot notice."""

import os
import subprocess
from pathlib import Path

import harness
from harness import Pool, attempt, expected_to_fail, require

@expected_to_fail("the old memory is served")
def snapshot_returns_to_its_namespace() -> None:
    """A stopped node's volume gets a snapshot. The node runs in another IPC namespace, and then in the first on that
    snapshot. A hard link brings the stop's receipt back as a snapshot of the block device would."""
    node = (pool := Pool("--seats", 16, size="8MiB")).nodes[0]
    node.terminate()
    node.wait()
    snapshot = {path: path.read_bytes() for path in map(Path, ["region0", "region0.witness"])}
    os.link("region0.stop", "receipt")

    flags = "--server 0 --size 8MiB --region region0 --assume-current".split()
    line = ["unshare", "-Ur", "--ipc", harness.command, "memnode", *flags]
    with subprocess.Popen(line, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as node:
        node.stdout.readline()
        harness.Client().close()
        node.terminate()

    for path, contents in snapshot.items():
        path.write_bytes(contents)
    os.replace("receipt", "region0.stop")
    pool.start(region="region0")
    require(attempt("status")[0], "the old memory is served")
