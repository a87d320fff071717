"""Promise: "With no fault, the rows are exactly Dask's." Programs need no change.

No fault is needed. A function scatters a batch under fixed names, starts a shuffle of it, and lets the futures go. The
program calls it for the next batch when the first shuffle has taken all its scattered inputs, but has not finished. The
second job ends without an error, and has the first batch's rows in place of its own. Plain Dask has dropped those by
then, and is right (--plain).

Cause: the plug-in keeps the old values on their workers. A worker ignores a scatter of a key that it already has, and
Dask sends the new values to the same workers as before. `_note_scatter`
(integrations/python/python/keelring/dask/scheduler.py) removes the old value only from the other workers. The project's
test always scatters to another worker. --control waits for the first job before it starts the second. With
--named-tasks, the scattered keys differ, and only the tasks that take them have fixed names. Plain Dask has forgotten
those tasks, but the kept inputs keep them known, with their old arguments.
"""

import gc
import logging
import sys
import time
from pathlib import Path

import dask
import dask.dataframe as dd
import distributed
import numpy as np
import pandas as pd
from _pool import CONTROL, Pool, main

PARTS, ROWS, META = 4, 1000, {"id": "int64", "batch": "int64"}


def rows(part, batch, gate=None):
    while gate and not Path(gate).exists():
        time.sleep(0.05)
    return pd.DataFrame({"id": np.arange(part * ROWS, (part + 1) * ROWS), "batch": batch})


def start_job(client, batch, gate):
    if "--named-tasks" in sys.argv:
        futures = client.scatter([rows(part, batch) for part in range(PARTS)])
        parts = [dask.delayed(pd.DataFrame.dropna)(it, dask_key_name=f"clean-{n}") for n, it in enumerate(futures)]
    else:
        parts = list(client.scatter({f"part-{part}": rows(part, batch) for part in range(PARTS)}).values())
    # The slow input only keeps the shuffle from finishing.
    slow = dd.from_map(rows, [PARTS], batch=batch, gate=str(gate), meta=META)
    table = dd.concat([dd.from_delayed(parts, meta=META, prefix=f"batch{batch}"), slow])
    return client.compute(table.shuffle("id", force=True))


def finished_inputs(dask_scheduler):
    return sum("transfer" in str(key) and task.state == "memory" for key, task in dask_scheduler.tasks.items())


def test() -> tuple[bool, str]:
    with Pool(size="64MiB") as pool:
        if "--plain" not in sys.argv:
            dask.config.set({"distributed.scheduler.preload": ["keelring.dask"], "keelring.pool-file": pool.file})
        with distributed.Client(
            n_workers=2,
            threads_per_worker=4,
            host="127.0.0.1",
            dashboard_address="127.0.0.1:0",
            silence_logs=logging.CRITICAL,
        ) as client:
            gate = pool.dir / "open"
            first = start_job(client, 1, gate)
            gc.collect()
            while client.run_on_scheduler(finished_inputs) < PARTS:
                time.sleep(0.2)
            if CONTROL:
                gate.touch()
                first.result(60)
            time.sleep(3)
            second = start_job(client, 2, gate)
            time.sleep(2)
            gate.touch()
            assert (first.result(60).batch == 1).all()
            found = second.result(60)
            stale = int((found.batch != 2).sum())
            return bool(stale), f"with no fault, {stale} of the second job's {len(found)} rows are the first batch's"


if __name__ == "__main__":
    main(test)
