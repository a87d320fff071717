"""The retirement of a worker makes Dask repeat finished writes, if a query that was once submitted with them runs again.

Promise: "Programs need no change", and docs/dask.md: a result is not computed again if you have a future for it.
Symptom: one `compute` has appends of one shuffle, and counts of another shuffle of the same source. The counts end.
A later query reads the second shuffle again, while the appends go on. A third worker joins and retires in good order.
The finished appends run again, and the files have rows twice.
Cause: `_graphs` ties two barriers until they are forgotten, so the later query's reads pass for the first job's.
The control keeps the worker. `--apart` submits the appends and the counts by two calls, and `--plain` is plain Dask.
"""
import sys, time
from pathlib import Path
import _rig
PARTS, ROWS = 8, 1000

def until(test):
    end = time.time() + 90
    while not test():
        assert time.time() < end
        time.sleep(0.05)

def read(at, folder):
    import pandas as pd
    until(lambda: not Path(folder, "slow").exists())
    return pd.DataFrame({"id": range(at * ROWS, (at + 1) * ROWS), "k": range(ROWS)})

def paced(rows, folder):
    if not Path(folder, "go").exists():
        time.sleep(2 if Path(folder, "pace").exists() else 0.2)
    rows.to_csv(Path(folder, f"out-{rows.id.min()}.csv"), mode="a", header=False, index=False)
    return rows

def main():
    import dask, dask.dataframe as dd, distributed
    with _rig.Pool(mib=64) as pool, _rig.dask_cluster(None if "--plain" in sys.argv else pool, {"distributed.worker.preload": ["dask.dataframe"]}, workers=2, threads=1) as client:
        folder, first = str(pool.dir), set(client.nthreads())
        client.run(lambda: __import__("dask.dataframe") and None)
        meta = read(0, folder).iloc[:0]
        written = lambda: sum(len(it.read_text().splitlines()) for it in pool.dir.glob("out-*"))
        table = dd.from_delayed([dask.delayed(read)(at, folder) for at in range(PARTS)], meta=meta)
        writes = table.shuffle("id", npartitions=64, force=True).map_partitions(paced, folder, meta=meta).to_delayed()
        other = table.shuffle("k", force=True).to_delayed()
        counts = [dask.delayed(len)(it) for it in other]
        if "--apart" in sys.argv:
            counts, writes = client.compute(counts), client.compute(writes)
        else:
            both = client.compute(counts + writes)
            counts, writes = both[:PARTS], both[PARTS:]
        assert sum(client.gather(counts)) == PARTS * ROWS
        (pool.dir / "pace").touch()
        until(lambda: sum(it.done() for it in writes) >= 3)
        client.cluster.scale(3)
        client.wait_for_workers(3)
        time.sleep(4)
        (pool.dir / "slow").touch()
        later = client.compute([dask.delayed(len)(it) for it in other])
        time.sleep(1)
        done = sum(it.done() for it in writes)
        assert 3 <= done < 60 and "outdated" not in _rig.events(client), done
        if not _rig.CONTROL:
            client.retire_workers(list(set(client.nthreads()) - first))
        time.sleep(1)
        (pool.dir / "slow").unlink()
        (pool.dir / "go").touch()
        client.gather(later), time.sleep(5), client.gather(writes)
        twice = sum(len(rows := it.read_text().splitlines()) != len(set(rows)) for it in pool.dir.glob("out-*"))
        return twice > 1, f"{done} appends had ended, {twice} ran twice, and the files have {written()} of {PARTS * ROWS} rows; events: {_rig.events(client)}"

if __name__ == "__main__":
    _rig.judge(main)
