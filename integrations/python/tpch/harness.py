"""Generates the data, and runs `job.py` in a process group of its own."""

import collections
import contextlib
import json
import os
import signal
import subprocess
import sys
import tempfile
import threading
import time
from dataclasses import dataclass
from pathlib import Path

import pandas as pd
import psutil

import keelring

PATIENCE_S = 600  # Longer than any one job or command should take, even on a busy machine.


@dataclass
class Outcome:
    """What one run of the job left behind."""

    report: dict
    totals: pd.DataFrame | None
    rows: pd.DataFrame | None
    # Each input file that was read, with the id of every process that read it.
    scans: dict[str, list[int]]
    killed: int | None
    log: str

    @property
    def repeated_scans(self):
        return sum(len(readers) - 1 for readers in self.scans.values())


@contextlib.contextmanager
def tpch_data(scale, files):
    """Yields a folder with `lineitem` in so many files, and `orders` in a quarter as many."""
    program = Path(sys.executable).with_name("tpchgen-cli")
    with tempfile.TemporaryDirectory() as folder:
        for table, parts in ("lineitem", files), ("orders", max(files // 4, 2)):
            options = f"--scale-factor={scale} --tables={table} --parts={parts} --quiet"
            command = [program, "parquet", *options.split(), "--output-dir", folder]
            subprocess.run(command, check=True, timeout=PATIENCE_S)
        yield Path(folder)


@contextlib.contextmanager
def process_group(command, **pipes):
    """Runs a command, and kills it with its children when the block ends or the time is up."""

    def kill():
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)

    with subprocess.Popen(list(map(str, command)), process_group=0, **pipes) as process:
        timer = threading.Timer(PATIENCE_S, kill)
        timer.start()
        try:
            yield process
        finally:
            timer.cancel()
            kill()


@dataclass
class ProcessPool:
    """A pool whose memory nodes are processes, which can be killed and started again."""

    program: str
    pool_file: Path
    nodes: list[psutil.Process]

    def restart(self, server, downtime):
        command = self.nodes[server].cmdline()
        self.nodes[server].kill()
        time.sleep(downtime)
        quiet = dict(stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        self.nodes[server] = psutil.Popen(command, **quiet)

    def audit(self):
        command = [self.program, "audit", "--pool", self.pool_file, "--json"]
        report = json.loads(subprocess.run(command, capture_output=True, timeout=PATIENCE_S).stdout)
        return [{**server, "sound": report["sound"]} for server in report["servers"]]


@contextlib.contextmanager
def pool_of_processes(size, servers):
    """Yields a pool that `keelring up` has started. KEELRING_BIN names that program."""
    program, pages = os.environ["KEELRING_BIN"], size // servers // keelring.PAGE_SIZE
    with tempfile.TemporaryDirectory() as folder:
        pool = ProcessPool(program, Path(folder, "pool.toml"), [])
        command = [program, "up", f"--pool={pool.pool_file}", f"--servers={servers}"]
        pipes = dict(stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
        with process_group([*command, f"--pages={pages}"], **pipes) as up:
            try:
                up.stdout.readline()
                children = psutil.Process(up.pid).children()
                pool.nodes += [child for child in children if "memnode" in child.cmdline()]
                yield pool
            finally:
                for process in *pool.nodes, up:
                    process.terminate()
                up.wait()


def run_job(data, *options, between_stages=None):
    """Runs the job to its end. `between_stages` is called before the last file is shuffled."""
    with tempfile.TemporaryDirectory() as folder, tempfile.TemporaryFile("w+") as log:
        scratch = Path(folder)
        command = [sys.executable, Path(__file__).with_name("job.py"), data, scratch, *options]
        command += ["--pause"] if between_stages else []
        pipes = dict(stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=log, text=True)
        with process_group(command, **pipes) as job:
            line = job.stdout.readline()
            if line == "shuffled\n":
                between_stages()
                print(file=job.stdin, flush=True)
                line = job.stdout.readline()
            job.wait()
        log.seek(0)
        return _outcome(scratch, json.loads(line or '{"error": "no report"}'), log.read())


def _outcome(scratch, report, log):
    def load(name, read):
        return read(scratch / name) if (scratch / name).exists() else None

    scans = collections.defaultdict(list)
    for line in (load("scans", Path.read_text) or "").splitlines():
        pid, name = line.split()
        scans[name].append(int(pid))
    killed = load("killed", lambda path: int(path.read_text()))
    totals, rows = load("totals", pd.read_pickle), load("rows", pd.read_pickle)
    return Outcome(report, totals, rows, scans, killed, log)
