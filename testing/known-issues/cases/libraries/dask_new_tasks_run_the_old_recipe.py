"""Promise: "With no fault, the rows are exactly Dask's." The guide: kept inputs "give way to a new scatter or a new
task".

Symptom: a function scatters the same tiles, scales them in named tasks, shuffles them and lets the futures go. It is
called again with another factor while the first shuffle is open. The second job has the first one's factor, and no
error.

Cause: the kept value also keeps the released tasks after it, which plain Dask forgets. The new scatter makes the
value the user's again, so `_make_way` (dask/kept.py) finds nothing stale, and Dask keeps the old tasks' recipes.

Control: plain Dask.
"""

import gc
import time

import dask
import dask.dataframe as dd
from _dask import META, PARTS, apart, await_inputs, draw, late
from _pool import CONTROL, Pool, main


def scale(rows, factor):
    return rows.assign(lot=float(factor))


def checked(rows, count):
    return rows


def test() -> tuple[bool, str]:
    with Pool(size="64MiB") as pool, apart(pool, plugin=not CONTROL) as client:
        source = [draw(at) for at in range(PARTS)]

        def start(factor):
            parts = client.scatter(source)
            tiles = [dask.delayed(scale)(it, factor, dask_key_name=f"scaled-{n}") for n, it in enumerate(parts)]
            tiles = [dask.delayed(checked)(it, dask.delayed(len)(it)) for it in tiles]
            slow = dd.from_map(late, [PARTS], folder=str(pool.dir), meta=META)
            return client.compute(dd.concat([dd.from_delayed(tiles, meta=META), slow]).shuffle("id", force=True))

        first = start(1)
        gc.collect(), await_inputs(client, PARTS), time.sleep(2)
        second = start(2)
        time.sleep(2), (pool.dir / "open").touch()
        found = [sorted(set(it.result(40).lot)) for it in (first, second)]
        return found != [[1], [2]], f"the two jobs should have the factors 1 and 2, and have {found}"


if __name__ == "__main__":
    main(test)
