"""Promise: if a server loses its memory, a Dask shuffle's inputs run again. Scattered inputs stay until it has
finished.

A program scatters a table, cleans it and persists it. It then writes `table = table.shuffle(...).persist()`, which lets
go of the earlier table. A server loses its memory before the outputs are read. The job is cancelled, and its rows,
which were only in the cluster and the pool, are gone. No worker dies, and plain Dask does not notice that fault
(--plain).

Cause: `update_graph` (integrations/python/python/keelring/dask/scheduler.py) keeps only tasks without a `run_spec`, and
`lineage.behind` stops at a result for which the user has a future at that moment. That future may go a moment later. So
neither the persisted table nor the scattered one behind it is kept, and the restart has nothing to run. --control
leaves the loss out. With --direct, the scattered table is shuffled without the persist in between, and the job is
right.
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

PARTS, ROWS, META = 4, 1000, {"id": "int64"}


def rows(part, gate=None):
    while gate and not Path(gate).exists():
        time.sleep(0.05)
    return pd.DataFrame({"id": np.arange(part * ROWS, (part + 1) * ROWS)})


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
            table = dd.from_delayed(client.scatter([rows(part) for part in range(PARTS)]), meta=META)
            table = table.assign(id=table.id * 1)
            if "--direct" not in sys.argv:
                table = table.persist()
                distributed.wait(table)
            # The late input only holds the barrier back.
            late = dd.from_map(rows, [PARTS], gate=str(pool.dir / "open"), meta=META)
            table = dd.concat([table, late]).shuffle("id", force=True).persist()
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
                distributed.wait(table, timeout=60)
                found = table.compute().id.nunique()
            except BaseException as error:
                events = [event["action"] for _, event in client.get_events("keelring")]
                assert "lost" in events, (events, error)
                return True, f"the job failed after the events {events}: {error!r:.200}"
            return found != (PARTS + 1) * ROWS, f"the job gave {found} of {(PARTS + 1) * ROWS} rows"


if __name__ == "__main__":
    main(test)
