"""A Dask cluster of separate processes beside a `Pool`, and the tasks that several scripts share."""

import contextlib
import os
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path

import distributed
import numpy as np
import pandas as pd
from _pool import Pool, free_address

PARTS, ROWS, META = 6, 1000, {"id": "int64", "lot": "float64"}


def draw(part: int) -> pd.DataFrame:
    return pd.DataFrame({"id": np.arange(part * ROWS, (part + 1) * ROWS), "lot": np.random.default_rng().random(ROWS)})


def late(part: int, folder: str) -> pd.DataFrame:
    """An empty input, which keeps its shuffle open until the folder has the file `open`."""
    while not Path(folder, "open").exists():
        time.sleep(0.05)
    return draw(part)[:0]


def finished_inputs(dask_scheduler: distributed.Scheduler) -> int:
    return sum("transfer" in str(key) and task.state == "memory" for key, task in dask_scheduler.tasks.items())


def await_inputs(client: distributed.Client, count: int) -> None:
    while client.run_on_scheduler(finished_inputs) != count:
        time.sleep(0.2)


def await_freed(client: distributed.Client) -> None:
    """Waits until plain Dask would have freed each `part-`, and its messages about that have arrived."""

    def is_needed(dask_scheduler: distributed.Scheduler) -> bool:
        tasks = [task for key, task in dask_scheduler.tasks.items() if str(key).startswith("part-")]
        wanters = {each.client_key for task in tasks for each in task.who_wants or ()}
        return any(task.waiters for task in tasks) or client_id in wanters

    client_id = client.id
    while client.run_on_scheduler(is_needed):
        time.sleep(0.05)
    client.gather([client.submit(int, workers=[worker], pure=False) for worker in client.nthreads()])


def events(client: distributed.Client) -> list[str]:
    return [event["action"] for _, event in client.get_events("keelring")]


@contextlib.contextmanager
def apart(pool: Pool, plugin: bool = True, workers: int = 2, threads: int = 2) -> Iterator[distributed.Client]:
    """Starts a scheduler and its workers, whose processes are then in `pool.workers`."""
    address = free_address("127.0.0.1")
    env = os.environ | {"PYTHONPATH": str(Path(__file__).parent)}
    if plugin:
        env["DASK_DISTRIBUTED__SCHEDULER__PRELOAD"] = '["keelring.dask"]'
        env |= {"DASK_KEELRING__POOL_FILE": str(pool.file), "DASK_KEELRING__TIMEOUT": "3s"}

    def start(*words: object) -> subprocess.Popen:
        local = "--no-dashboard", "--dashboard-address", "127.0.0.1:0", "--host", "127.0.0.1"
        line = [sys.executable, "-m", "dask", *map(str, words), *local]
        with open(pool.dir / "dask.log", "a") as log:
            pool.children.append(subprocess.Popen(line, env=env, cwd=pool.dir, stdout=log, stderr=log))
        return pool.children[-1]

    start("scheduler", "--port", address.split(":")[1])
    flags = "--no-nanny", "--nthreads", threads, "--local-directory", pool.dir
    pool.workers = [start("worker", address, "--name", name, *flags) for name in range(workers)]
    with distributed.Client(address, timeout=90) as client:
        client.wait_for_workers(workers)
        yield client
