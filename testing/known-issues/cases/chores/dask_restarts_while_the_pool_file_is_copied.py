"""Copying a new pool file over the old one makes Dask declare a sound shuffle lost.

Promise: the operations guide changes the key by copying the file over the old one, and says that
"no process needs a restart, and no connection is interrupted". The library itself keeps its keys
while a file is empty or faulty.

Symptom: `cp` and `scp` empty the file before they write it. A Dask task that reads a shuffle's output
in that moment reports the shuffle as `lost`, although no server has failed. All its inputs run
again without the pool. If the source is not repeatable (a sample, a table that is being appended
to), the job fails with LostError. The script stretches the moment to one second.

Cause: `Pool.client` in keelring/dask/pool.py reads the file for every output, and connects anew if
the bytes differ. `read_output` takes the resulting InvalidError or OSError for a loss.

With --control the file is replaced by a rename.
"""

import logging
import os
import threading
import time

import dask
import dask.dataframe as dd
import numpy as np
import pandas as pd
from _pool import CONTROL, Pool, main
from distributed import Client, LocalCluster


def source(_):
    return pd.DataFrame({"key": np.random.default_rng().integers(0, 10**6, 20000)})


def write(part, folder):
    open(os.path.join(folder, "began"), "w").close()
    time.sleep(0.2)
    return pd.DataFrame({"rows": [len(part)]})


def test() -> tuple[bool, str]:
    pool = Pool(servers=2)
    jobs = pool.dir / "jobs.toml"
    pool.must("key", "for-jobs", jobs)

    def copy_file():
        while not (pool.dir / "began").exists():
            time.sleep(0.02)
        pool.must("key", "add")
        pool.must("key", "for-jobs", "new.toml")
        if CONTROL:
            return os.rename(pool.dir / "new.toml", jobs)
        with open(jobs, "wb") as file:
            time.sleep(1)
            file.write((pool.dir / "new.toml").read_bytes())

    dask.config.set(
        {
            "distributed.scheduler.preload": ["keelring.dask"],
            "keelring.pool-file": str(jobs),
            "temporary-directory": str(pool.dir),
        }
    )
    options = dict(n_workers=2, threads_per_worker=1, dashboard_address=None, silence_logs=logging.CRITICAL)
    with LocalCluster(**options) as cluster, Client(cluster) as client:
        threading.Thread(target=copy_file, daemon=True).start()
        frame = dd.from_map(source, range(8), meta=source(0).iloc[:0])
        frame = frame.shuffle("key", npartitions=60, shuffle_method="p2p")
        try:
            counts = frame.map_partitions(write, str(pool.dir), meta={"rows": int}).compute()
            outcome = f"gave {counts.rows.sum()} rows of 160000"
        except Exception as error:
            outcome = f"failed with {error.__cause__ or error!r}"
        events = [event for _, event in client.get_events("keelring")]
    if not events or events[0]["action"] != "pooled":
        raise RuntimeError(f"the shuffle did not use the pool: {events}")
    lost = [event["why"] for event in events if event["action"] == "lost"]
    return bool(lost) or outcome != "gave 160000 rows of 160000", f"the job {outcome}; losses: {lost}"


if __name__ == "__main__":
    main(test)
