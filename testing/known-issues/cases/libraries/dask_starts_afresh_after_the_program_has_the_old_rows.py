"""Promise (docs/dask.md): after a loss, a job starts afresh only "if the old rows have reached only shuffles that
nobody has read yet. If the old rows have gone any further, the job fails with LostError."

A program makes a table with a random token for each row, and gathers those futures, to keep the tokens. It then
shuffles the table and lets the futures go. A server loses its memory before the outputs are read. The job ends without
an error, and none of the tokens that the program has is in its result. No worker dies, and plain Dask gives the same
tokens after that fault (--plain).

Cause: `History` (integrations/python/python/keelring/dask/history.py) counts a run as escaped only if another task has
taken its result. `reruns.take_back` asks whether a user has a future now, and not whether one ever had. --control
leaves the loss out. With --by-task, the program reads the same rows by `compute()`, and the job fails with LostError.
"""

import gc
import logging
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

PARTS, ROWS, META = 4, 1000, {"id": "int64", "token": "int64"}


def draw(part, gate=None):
    while gate and not Path(gate).exists():
        time.sleep(0.05)
    return pd.DataFrame(
        {"id": np.arange(part * ROWS, (part + 1) * ROWS), "token": np.random.default_rng().integers(0, 1 << 62, ROWS)}
    )


def finished_inputs(dask_scheduler):
    return sum("transfer" in str(key) and task.state == "memory" for key, task in dask_scheduler.tasks.items())


def test() -> tuple[bool, str]:
    with Pool(size="64MiB") as pool:
        if "--plain" not in sys.argv:
            dask.config.set({"distributed.scheduler.preload": ["keelring.dask"], "keelring.pool-file": pool.file})
        with distributed.Client(
            n_workers=2,
            threads_per_worker=2,
            host="127.0.0.1",
            dashboard_address="127.0.0.1:0",
            silence_logs=logging.CRITICAL,
        ) as client:
            futures = client.map(draw, range(PARTS), pure=False)
            table = dd.from_delayed(futures, meta=META)
            issued = table.compute() if "--by-task" in sys.argv else pd.concat(client.gather(futures))
            # The late input only holds the barrier back.
            late = dd.from_map(draw, [PARTS], gate=str(pool.dir / "open"), meta=META)
            table = dd.concat([table, late]).shuffle("token", force=True).persist()
            del futures
            gc.collect()
            while client.run_on_scheduler(finished_inputs) < PARTS:
                time.sleep(0.2)
            time.sleep(2)
            if not CONTROL:
                pool.kill(0)
                pool.wipe(0)
                pool.start(0)
                pool.run("format", "--seats", 256, "--lease-s", 4)
            (pool.dir / "open").touch()
            try:
                found = table.compute()
            except Exception as error:
                assert isinstance(error, keelring.LostError) or isinstance(error.__cause__, keelring.LostError), error
                return False, "the job failed with LostError"
            kept = int(issued.token.isin(found.token).sum())
            return kept != len(
                issued
            ), f"the job finished, with {kept} of the {len(issued)} tokens that the program had read"


if __name__ == "__main__":
    main(test)
