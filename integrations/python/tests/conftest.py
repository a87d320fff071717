import contextlib
import os
import signal
import subprocess
import sysconfig
import time
from pathlib import Path

import pytest

import keelring

POOL_SIZE = 64 * 2**20
COMMAND = Path(sysconfig.get_path("scripts"), "keelring")


class Processes:
    """A pool that `keelring up` runs."""

    def __init__(self, up, pool_file):
        self.up, self.pool_file = up, pool_file
        assert any("are up" in line for line in up.stdout)
        self.nodes = [self.child(f"memnode .* --server {server} ") for server in range(2)]
        self.warden = self.child(" warden --pool ")

    def child(self, pattern):
        return int(subprocess.check_output(["pgrep", "-P", str(self.up.pid), "-f", pattern]))

    @contextlib.contextmanager
    def frozen(self, *chosen):
        chosen = chosen or [*self.nodes, self.warden]
        for process in chosen:
            os.kill(process, signal.SIGSTOP)
        try:
            threads = [at for process in chosen for at in Path(f"/proc/{process}/task").iterdir()]
            eventually(lambda: all("T (stopped)" in (at / "status").read_text() for at in threads))
            yield
        finally:
            for process in chosen:
                os.kill(process, signal.SIGCONT)


@pytest.fixture
def processes(tmp_path):
    line = [COMMAND, "up", "--servers", "2", "--pages", "16384"]
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT}
    with subprocess.Popen(line, cwd=tmp_path, text=True, **pipes) as up:
        try:
            yield Processes(up, tmp_path / "pool.toml")
        finally:
            up.terminate()


@pytest.fixture
def pool():
    with keelring.LocalPool(POOL_SIZE, servers=2) as pool:
        yield pool


@pytest.fixture
def client(pool):
    with pool.connect() as client:
        yield client


@pytest.fixture
def group(client):
    with client.join_group("test") as group:
        yield group


def eventually(condition):
    """Waits for longer than anything should take, even on a busy machine."""
    until = time.monotonic() + 60
    while not condition():
        assert time.monotonic() < until, "it never happened"
        time.sleep(0.02)


def is_all_free(pool):
    return all(each["sound"] and each["free"] == each["pages"] for each in pool.audit())


def sealed_pages(pool):
    return sum(each["sealed"] for each in pool.audit())
