"""Promise: if a lost server makes a Dask shuffle's inputs give other rows, the job starts afresh or fails with
LostError.

The warden is away for a moment during an earlier query, so the next job's first shuffle is plain P2P and its second is
pooled. That job splits a table at random, and sends one half through both shuffles. A server loses its memory before
the second shuffle's outputs are read. The job finishes without an error, but has lost some rows and has others twice.

Cause: the first shuffle runs again, now in the pool. It then counts as checked, although its first run left no digests
(integrations/python/python/keelring/dask/history.py, `is_checked`). So the search for the old rows stops there
(`gone_inputs`), and misses the other half.
Control: the warden is never away, and the job fails with LostError. With --no-loss, the server stays up, and the job is
right.
"""

import logging
import signal
import sys
import time
from pathlib import Path

import dask
import dask.dataframe as dd
import distributed
import keelring
import numpy as np
import pandas as pd
from _pool import CONTROL, Pool, main

PARTS, ROWS, META = 6, 1000, {"id": "int64", "lot": "float64"}


def draw(part):
    return pd.DataFrame({"id": np.arange(part * ROWS, (part + 1) * ROWS), "lot": np.random.default_rng().random(ROWS)})


def draw_late(part, folder):
    while not Path(folder, "open").exists():
        time.sleep(0.05)
    return draw(part).assign(lot=0.0)


def work(rows):
    time.sleep(1)
    return rows


def finished_inputs(dask_scheduler):
    return sum("transfer" in str(key) and task.state == "memory" for key, task in dask_scheduler.tasks.items())


def test() -> tuple[bool, str]:
    with Pool(size="64MiB") as pool:
        dask.config.set(
            {
                "distributed.scheduler.preload": ["keelring.dask"],
                "keelring.pool-file": pool.file,
                "keelring.timeout": "3s",
            }
        )
        with distributed.Client(
            n_workers=2,
            threads_per_worker=2,
            host="127.0.0.1",
            dashboard_address="127.0.0.1:0",
            silence_logs=logging.CRITICAL,
        ) as client:
            if not CONTROL:
                pool.wardens[0].send_signal(signal.SIGSTOP)
            distributed.wait(dd.from_map(draw, range(2), meta=META).shuffle("id", force=True).persist())
            pool.wardens[0].send_signal(signal.SIGCONT)
            time.sleep(5)

            table = dd.from_map(draw, range(PARTS), meta=META)
            slow = dd.from_map(draw_late, [PARTS], folder=str(pool.dir), meta=META)
            first, rest = table[table.lot < 0.5].shuffle("lot", force=True), table[table.lot >= 0.5]
            second = dd.concat([first.map_partitions(work, meta=META), slow]).shuffle("id", force=True)
            result = dd.concat([second, rest]).persist()
            while len(client.get_events("keelring")) < 3 or client.run_on_scheduler(finished_inputs) != PARTS:
                time.sleep(0.2)
            time.sleep(2)

            if "--no-loss" not in sys.argv:
                pool.kill(0)
                pool.wipe(0)
                pool.start(0)
                pool.run("format", "--seats", 256, "--lease-s", 4)
            (pool.dir / "open").touch()
            distributed.wait(result, timeout=90)
            events = [event["action"] for _, event in client.get_events("keelring")]
            assert CONTROL or events[0] == "absent", events
            assert "lost" in events or "--no-loss" in sys.argv, events
            try:
                ids = result.compute().id
            except Exception as error:
                assert isinstance(error, keelring.LostError) or isinstance(error.__cause__, keelring.LostError), error
                return False, "the job failed with LostError"
            lost, twice = (PARTS + 1) * ROWS - ids.nunique(), int(ids.duplicated().sum())
            return bool(
                lost or twice
            ), f"the job finished; of {(PARTS + 1) * ROWS} rows, {lost} are lost and {twice} come twice"


if __name__ == "__main__":
    main(test)
