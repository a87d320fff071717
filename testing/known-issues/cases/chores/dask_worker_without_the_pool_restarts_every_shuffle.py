"""One Dask worker that cannot use the pool makes every shuffle of its cluster run twice, or fail.

Promise: docs/dask.md says that if "a worker cannot write to" the pool, "that worker keeps its blocks in
its local directory. No input runs twice."

Symptom: one worker's machine was idle during a change of key, and still has the old file. (An evicted
worker, or one behind a firewall, is the same.) It does keep its own blocks. But the scheduler goes on
putting the other workers' blocks into the pool, and then gives outputs to that worker too. Its first
read reports the shuffle as `lost`, and all inputs run again. The next shuffle does the same, for as
long as the worker lives. If the source is not repeatable, such a job can fail. The Spark plug-in
notices such an executor once, and keeps later outputs in files.

Cause: the scheduler's `_overflow` and `_lost` remember nothing about a worker beyond one shuffle.

With --control the worker has the current file.
"""

import logging
import os
import shutil
import time

import dask
import dask.dataframe as dd
import numpy as np
import pandas as pd
from _pool import CONTROL, Pool, main
from distributed import Client, LocalCluster


def source(number, log, is_seeded):
    with open(log, "a") as file:
        file.write("x")
    time.sleep(0.1)
    random = np.random.default_rng(number if is_seeded else None)
    return pd.DataFrame({"key": random.integers(0, 10**6, 20000)})


def test() -> tuple[bool, str]:
    pool = Pool(servers=2)
    fresh, idle = pool.dir / "fresh", pool.dir / "idle"
    for folder in fresh, idle:
        folder.mkdir()
    pool.must("key", "for-jobs", idle / "jobs.toml")
    pool.must("key", "add")
    pool.must("key", "retire", "--wait-s", 30)
    pool.await_keys()
    pool.must("key", "for-jobs", fresh / "jobs.toml")
    if CONTROL:
        shutil.copy(fresh / "jobs.toml", idle / "jobs.toml")
    # Each process finds its own machine's file under one path.
    os.chdir(fresh)
    dask.config.set(
        {
            "distributed.scheduler.preload": ["keelring.dask"],
            "keelring.pool-file": "/proc/self/cwd/jobs.toml",
            "temporary-directory": str(pool.dir),
        }
    )
    options = dict(n_workers=3, threads_per_worker=1, dashboard_address=None, silence_logs=logging.CRITICAL)
    seen = []
    with LocalCluster(**options) as cluster, Client(cluster) as client:
        client.run(os.chdir, str(idle), workers=[next(iter(client.nthreads()))])
        for job, is_seeded in enumerate([True, True, True, False, False]):
            log = pool.dir / f"runs{job}"
            frame = dd.from_map(source, range(12), args=[str(log), is_seeded], meta={"key": int})
            try:
                rows = len(frame.shuffle("key", npartitions=24, shuffle_method="p2p").compute(optimize_graph=False))
                seen.append(len(log.read_text()) if rows == 240000 else f"{rows} rows")
            except Exception as error:
                seen.append(f"failed ({type(error.__cause__ or error).__name__})")
        actions = [event["action"] for _, event in client.get_events("keelring")]
    if "pooled" not in actions:
        raise RuntimeError(f"no shuffle used the pool: {actions}")
    return any(
        it != 12 for it in seen[1:]
    ), f"the 12 inputs of five jobs ran this often: {seen}; {actions.count('lost')} shuffles were called lost"


if __name__ == "__main__":
    main(test)
