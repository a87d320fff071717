"""Promise: "If a task runs again whose earlier result also went into a shuffle, what came of that run is computed again too."
Plain Dask gives the right rows.

Symptom: a table is split at random into `train` and `test`. Each is shuffled, and one `dask.compute(train, test)` gets both.
A worker dies meanwhile. The call succeeds, but some rows are in both halves, and others in neither.

Cause: `lineage._jobs` takes shuffles whose outputs meet in no task for separate jobs, although they meet in the user's call.
So `train` keeps its receipt from the source's first run, and `test` gets the second run.

The control runs the same program, with the same kill, without the plug-in. With --stay, no worker is killed.
"""
import os, signal, sys, time
from concurrent.futures import ThreadPoolExecutor
import _rig

PARTS, ROWS = 4, 5000


def wait(folder):
    while os.path.exists(f"{folder}/hold"):
        time.sleep(0.05)


def part(at, folder):
    import numpy as np, pandas as pd
    if at == PARTS - 1:
        wait(folder)
    return pd.DataFrame({"id": range(at * ROWS, (at + 1) * ROWS), "coin": np.random.default_rng().random(ROWS)})


def prepare(rows, folder):
    if rows.id.min() < ROWS:
        with open(f"{folder}/pid", "w") as file:
            file.write(str(os.getpid()))
        wait(folder)
    return rows


def main():
    import dask, dask.dataframe as dd

    with _rig.Pool(2, mib=64) as pool, _rig.dask_cluster(None if _rig.CONTROL else pool, threads=3) as client:
        (pool.dir / "hold").touch()
        table = dd.from_delayed([dask.delayed(part)(at, str(pool.dir)) for at in range(PARTS)], meta={"id": "int64", "coin": "float64"})
        train = table[table.coin < 0.5].shuffle("id", force=True)
        test = table[table.coin >= 0.5].map_partitions(prepare, str(pool.dir), meta=table._meta).shuffle("id", force=True)
        job = ThreadPoolExecutor().submit(dask.compute, train, test, scheduler=client)
        for _ in range(600):
            if (pool.dir / "pid").exists():
                break
            time.sleep(0.1)
        time.sleep(5)
        if "--stay" not in sys.argv:
            os.kill(int((pool.dir / "pid").read_text()), signal.SIGKILL)
        time.sleep(4)
        (pool.dir / "hold").unlink()
        one, other = (set(it.id) for it in job.result(90))
        both, neither = len(one & other), PARTS * ROWS - len(one | other)
        return both + neither, f"of {PARTS * ROWS} rows, {both} are in both halves and {neither} in neither; events: {_rig.events(client)}"


if __name__ == "__main__":
    _rig.judge(main)
