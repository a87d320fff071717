"""Promise: a server's loss costs time, but never a right answer.

A job appends each partition to a table, and then shuffles it. A server loses its memory, and no worker fails.
The job succeeds, and the table has rows twice.

Cause: a shuffle's only copy is in the pool, so the scheduler runs its inputs again.
Control: the server restarts with its memory.
"""

import time
from pathlib import Path

import dask
import dask.dataframe as dd
import distributed
import pandas as pd
from _pool import CONTROL, Pool, main

PARTS, ROWS = 4, 100_000


def append(part: int, table: Path) -> pd.DataFrame:
    with open(table, "a") as file:
        print(part, file=file)
    return pd.DataFrame({"id": range(part * ROWS, (part + 1) * ROWS)})


def hold(rows: pd.DataFrame, folder: Path) -> pd.DataFrame:
    """Keeps the only thread from the other outputs until the gate opens."""
    (folder / "reading").touch()
    while not (folder / "gate").exists():
        time.sleep(0.05)
    return rows


def test() -> tuple[bool, str]:
    with Pool() as pool:
        dask.config.set({"distributed.scheduler.preload": ["keelring.dask"], "keelring.pool-file": pool.file})
        cluster = distributed.LocalCluster(n_workers=1, threads_per_worker=1, host=pool.host, dashboard_address=None)
        with cluster, distributed.Client(cluster) as client:
            table, meta = pool.dir / "table", {"id": "i8"}
            rows = dd.from_map(append, range(PARTS), args=[table], meta=meta)
            rows = rows.shuffle("id", shuffle_method="p2p", force=True).map_partitions(hold, pool.dir, meta=meta)
            result = client.compute(rows)
            while not (pool.dir / "reading").exists() and not result.done():
                time.sleep(0.05)
            assert pool.status()["servers"][0]["parcel_slots_used"], "the shuffle is not in the pool"
            pool.kill(0)
            if not CONTROL:
                pool.wipe(0)
            pool.start(0)
            pool.run("format", "--server", 0, "--seats", 256, check=False)
            (pool.dir / "gate").touch()
            assert len(result.result()) == PARTS * ROWS
            appends = len(table.read_text().split())
            return appends > PARTS, f"{PARTS} partitions were appended {appends} times"


if __name__ == "__main__":
    main(test)
