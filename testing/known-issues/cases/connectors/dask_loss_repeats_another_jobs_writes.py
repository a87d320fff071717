"""Two reboots of servers still make Dask repeat finished writes, if two jobs read one source.

Promises: "restarting a node may cost time, but never a right answer"; docs/dask.md, "Finished outputs stay".

Symptom: job A joins a table with a slow one. Job B shuffles the same table and appends it to CSV files. A server loses its
memory while B shuffles. B restarts and begins to write. Then a server reboots again, and A notices that. All of B
runs again, both jobs succeed, and B's files have rows twice. No worker fails, and no source is random.

Cause: dask/scheduler.py. B's lost run was unused, so it restarts as plain P2P, with no digest. `_kin` knows only `_pooled`
runs, so at A's restart B is neither harmless nor promised. `lineage.outdated` finds its barrier, and
`_restart_recommendations` drops every finished task after it.

The control leaves the first reboot out.
"""
import os, time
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

    with _rig.Pool(2, mib=64) as pool, _rig.dask_cluster(pool) as client:
        table, slow = (dd.from_delayed([dask.delayed(part)(at, str(pool.dir), it) for at in range(PARTS)], meta={"id": "int64", "lot": "int64"}) for it in ("table", "slow"))
        written = lambda: sum(len(file.read_text().splitlines()) for file in pool.dir.glob("out-*.csv"))
        (pool.dir / "hold-slow").touch()
        join = table.merge(slow, on="id", broadcast=False).persist()
        time.sleep(6)
        (pool.dir / "hold-table").touch()
        frame = table.shuffle("lot", npartitions=64, force=True).map_partitions(slowly, meta=table._meta)
        writes = client.compute(frame.to_csv([str(pool.dir / f"out-{at}.csv") for at in range(64)], mode="a", header=False, index=False, compute=False))
        time.sleep(2)
        if not _rig.CONTROL:
            sealed = [each["sealed"] for each in pool.audit()]
            pool.replace(sealed.index(max(sealed)))
        (pool.dir / "hold-table").unlink()
        for done, _ in enumerate(distributed.as_completed(writes, timeout=40), 1):
            if done == 3:
                break
        sealed = [each["sealed"] for each in pool.audit()]
        pool.replace(sealed.index(max(sealed)))
        (pool.dir / "hold-slow").unlink()
        distributed.wait(join, 40)
        distributed.wait(writes, 40)
        client.gather(writes)
        return written() != PARTS * ROWS, f"the files have {written()} rows of {PARTS * ROWS}; events: {_rig.events(client)}"


if __name__ == "__main__":
    _rig.judge(main)
