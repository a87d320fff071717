"""With no fault, a worker's orderly retirement makes Dask repeat finished writes. Plain Dask does not.

Promises: "With no fault, the rows are exactly Dask's"; a worker that retires takes no finished part with it.

Symptom: job A appends a shuffled table to CSV files. Job B, which shuffles the same table, is still reading it. A further worker
joins and is retired, as in adaptive scaling. All of A runs again, both jobs succeed, and A's files have rows twice.

Cause: dask/scheduler.py. `remove_worker` always calls `_recover`, even if nothing is due. `lineage.outdated` takes B's
pending source tasks for a rerun behind A's barrier. A is neither harmless nor promised, so all tasks after it are dropped.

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
        other = client.persist(table.shuffle("id"), priority=10)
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
