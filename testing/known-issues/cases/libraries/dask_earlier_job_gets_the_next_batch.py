"""Promise: under faults the rows are rows that Dask could have given. The guide: once a kept input has given way to a
new scatter, "a restart may then fail the earlier job".

Symptom: a program scatters each batch under fixed names, takes a summary of each part, shuffles the parts, and lets
them go. It scatters batch 2 while the first shuffle is open, and then a worker dies. Batch 1's summaries are
silently those of batch 2. With --absent the pool is down, and the first shuffle's own rows are batch 2's. Plain Dask
cancels those futures.

Cause: the new value takes over the old task, with all its dependents (`_note_scatter`, dask/kept.py). Plain Dask has
forgotten that task, and marked them `has_lost_dependencies`. Only a pooled shuffle's digests notice the swap.

Control: plain Dask.
"""

import gc
import sys
import time

import dask.dataframe as dd
from _dask import META, PARTS, apart, await_inputs, draw, events, late
from _pool import CONTROL, Pool, main

ABSENT = "--absent" in sys.argv


def test() -> tuple[bool, str]:
    with Pool(size="64MiB") as pool:
        if ABSENT:
            pool.kill(0), pool.wardens[0].kill()
        with apart(pool, plugin=not CONTROL) as client:

            def scatter(batch):
                rows = {f"part-{at}": draw(at).assign(lot=float(batch)) for at in range(PARTS)}
                return [*client.scatter(rows, broadcast=True).values()]

            parts = scatter(1)
            means = client.map(lambda rows: rows.lot.mean(), parts, pure=False)
            assert set(client.gather(means)) == {1}
            slow = dd.from_map(late, [PARTS], folder=str(pool.dir), meta=META)
            job = client.compute(dd.concat([dd.from_delayed(parts, meta=META), slow]).shuffle("id", force=True))
            del parts
            gc.collect(), await_inputs(client, PARTS), time.sleep(2)
            client.amm.stop()
            _held = scatter(2)
            holder = client.scheduler_info()["workers"][client.who_has(means)[means[0].key][0]]["name"]
            pool.workers[int(holder)].kill()
            time.sleep(3), (pool.dir / "open").touch()

            def outcome(future, view):
                try:
                    return view(future.result(30))
                except BaseException as error:
                    return type(error).__name__

            summaries = [outcome(it, float) for it in means]
            rows = outcome(job, lambda rows: rows.lot.value_counts().to_dict())
            is_wrong = isinstance(rows, dict) and 2 in rows if ABSENT else 2 in summaries
            return is_wrong, f"batch 1's summaries are {summaries}, and its job has {rows}; events {events(client)}"


if __name__ == "__main__":
    main(test)
