"""Runs a test that is written for ../../harness.py as a script. Import this before the harness."""

import os
import resource
import signal
import sys
import tempfile
import traceback
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[2]))

import harness  # noqa: E402


def attempt(test: Callable[[], None], folder: str) -> None:
    """The test's process. It leads a process group, which is killed as a whole afterwards."""
    os.setpgid(0, 0)
    os.chdir(folder)
    os.environ.pop("KEELRING_POOL", None)
    os.environ["STATE_DIRECTORY"] = folder
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    try:
        test()
        code, seen = 0, "held"
    except harness.Broken as broken:
        code, seen = 1, f"BROKEN: {broken}"
    except Exception as error:
        traceback.print_exc()
        code, seen = 2, f"the set-up failed: {error!r}"
    print(seen, flush=True)
    os._exit(code)


def main(test: Callable[[], None]) -> None:
    harness.use(os.environ["KEELRING_PREFIX"] + "/lib/libkeelring.so", os.environ["KEELRING_BIN"])
    with tempfile.TemporaryDirectory(prefix="keelring-case-", dir="/dev/shm") as folder:
        process = harness.in_process(attempt, test, folder)
        try:
            process.join()
        finally:
            with suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
    sys.exit(process.exitcode)
