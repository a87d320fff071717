"""One worker's death makes two shuffles of one source lose and repeat rows, if each was persisted by its own call.

Promise (docs/dask.md): if a task must run again whose earlier result also went elsewhere into a shuffle, what came of
the earlier run is computed again too, unless you have a future for it.
Symptom: `a = low.shuffle().persist(); b = high.shuffle().persist(); concat([a, b]).compute()`. A worker is killed
before either barrier, so no future has a result yet. The job succeeds with rows lost and rows twice.
Cause: `lineage._jobs` stops at any wanted task, even a pending one, so it misses that the shuffles meet.
The control persists both halves in one call, and has the same death.
"""
import os, signal, time
from pathlib import Path
import _rig
PARTS, ROWS = 8, 1000

def draw(at):
    import numpy as np, pandas as pd
    return pd.DataFrame({"id": range(at * ROWS, (at + 1) * ROWS), "lot": np.random.default_rng().random(ROWS)})

def until(test):
    end = time.time() + 90
    while not test():
        assert time.time() < end
        time.sleep(0.05)

def read(at, folder):
    until(Path(folder, "go" if at == PARTS - 1 else "begin").exists)
    return draw(at)

def slow_first(rows, folder):
    if rows.id.min() < ROWS:
        Path(folder, "pid").write_text(str(os.getpid()))
        until(Path(folder, "go").exists)
    return rows

def main():
    import dask, dask.dataframe as dd
    meta = draw(0).iloc[:0]
    with _rig.Pool(mib=64) as pool, _rig.dask_cluster(pool, workers=3, threads=3) as client:
        table = dd.from_delayed([dask.delayed(read)(at, str(pool.dir)) for at in range(PARTS)], meta=meta)
        low = table[table.lot < 0.5].shuffle("id", force=True)
        high = table[table.lot >= 0.5].map_partitions(slow_first, str(pool.dir), meta=meta).shuffle("id", force=True)
        halves = client.persist([low, high]) if _rig.CONTROL else [low.persist(), high.persist()]
        job = client.compute(dd.concat(list(halves)))
        time.sleep(2)
        (pool.dir / "begin").touch()
        until((pool.dir / "pid").exists)
        time.sleep(5)
        os.kill(int((pool.dir / "pid").read_text()), signal.SIGKILL)
        time.sleep(3)
        (pool.dir / "go").touch()
        ids = job.result(60).id
        assert "pooled" in _rig.events(client)
        lost, twice = PARTS * ROWS - ids.nunique(), len(ids) - ids.nunique()
        return bool(lost or twice), f"of {PARTS * ROWS} rows, {lost} are lost and {twice} come twice; events: {_rig.events(client)}"

if __name__ == "__main__":
    _rig.judge(main)
