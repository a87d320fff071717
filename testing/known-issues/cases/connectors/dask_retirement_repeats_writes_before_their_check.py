"""With no fault, an idle worker's retirement repeats finished writes.

Symptom: job A appends a shuffled table to CSV files. The user then submits a check, which waits for A's futures and counts the source's rows.
While that reads the source, an idle worker retires. All of A runs again, all futures succeed, and the files have rows twice.

Cause: `lineage._jobs` puts all that follows A's barrier into A's job, even beyond the user's futures. So the check's pending reads pass
for a rerun behind A's shuffle, and `remove_worker` always calls `_recover`, although nothing was lost.

The control runs the same program without the plug-in. With --stay, the worker is not retired.
"""
import os, sys, time
import _rig

PARTS, ROWS = 8, 20_000


def part(at, folder, gated):
    import pandas as pd
    while at == PARTS - 1 and os.path.exists(f"{folder}/hold-{gated}"):
        time.sleep(0.05)
    ids = pd.RangeIndex(at * ROWS, (at + 1) * ROWS)
    return pd.DataFrame({"id": ids, "lot": ids % 1000})


def slowly(rows):
    time.sleep(0.4)
    return rows


def verify(writes, counts):
    return sum(counts)


def main():
    import dask, dask.dataframe as dd, distributed

    with _rig.Pool(2, mib=64) as pool, _rig.dask_cluster(None if _rig.CONTROL else pool) as client:
        table, slow = (dd.from_delayed([dask.delayed(part)(at, str(pool.dir), it) for at in range(PARTS)], meta={"id": "int64", "lot": "int64"}) for it in ("table", "slow"))
        written = lambda: sum(len(file.read_text().splitlines()) for file in pool.dir.glob("out-*.csv"))
        frame = table.shuffle("lot", npartitions=128, force=True).map_partitions(slowly, meta=table._meta)
        writes = client.compute(frame.to_csv([str(pool.dir / f"out-{at}.csv") for at in range(128)], mode="a", header=False, index=False, compute=False))
        for done, _ in enumerate(distributed.as_completed(writes, timeout=60), 1):
            if done == 3:
                break
        (pool.dir / "hold-table").touch()
        other = client.compute(dask.delayed(verify)(writes, [dask.delayed(len)(it) for it in table.to_delayed()]), priority=10)
        time.sleep(2)
        before = set(client.nthreads())
        client.cluster.scale(3)
        client.wait_for_workers(3, 60)
        assert "--stay" in sys.argv or client.retire_workers(list(set(client.nthreads()) - before))
        assert not all(it.done() for it in writes)
        (pool.dir / "hold-table").unlink()
        distributed.wait(other, 60)
        distributed.wait(writes, 60)
        client.gather(writes)
        return written() != PARTS * ROWS, f"the files have {written()} rows of {PARTS * ROWS}; events: {_rig.events(client)}"


if __name__ == "__main__":
    _rig.judge(main)
