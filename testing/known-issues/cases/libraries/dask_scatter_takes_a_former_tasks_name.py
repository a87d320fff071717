"""Promise: under faults the rows are rows that Dask could have given.

Trigger: a job combines released scattered rows with the result of a task named `rate`, and shuffles them. Once that
result has been dropped, the program scatters another value as `rate`. A server then loses its memory.

Cause: the kept inputs keep the old task known to Dask, so the scatter gives it a value, which the restart takes.
See journal/1401-kept-inputs-get-private-names.md.

Control: the scatter has another name.
"""

import dask
import dask.dataframe as dd
import pandas as pd
from _dask import META, PARTS, ROWS, apart, await_freed, await_inputs, draw, events, late
from _pool import CONTROL, Pool, main


def test() -> tuple[bool, str]:
    with Pool(size="64MiB") as pool, apart(pool) as client:
        parts = client.scatter({f"part-{at}": draw(at) for at in range(PARTS)}).values()
        rate = dask.delayed(float)(1, dask_key_name="rate")
        tiles = [dask.delayed(pd.DataFrame.assign)(it, lot=rate) for it in parts]
        table = dd.from_delayed([*tiles, dask.delayed(late)(0, str(pool.dir))], meta=META)
        job = client.compute(table.shuffle("id", force=True))
        await_inputs(client, PARTS)
        for part in parts:
            part.release()
        await_freed(client)
        _held = client.scatter({"other" if CONTROL else "rate": 2.0})
        pool.kill(0), pool.wipe(0), pool.start(0), pool.run("format", "--seats", 256, "--lease-s", 4)
        (pool.dir / "open").touch()
        rows = job.result(60)
        assert len(rows) == PARTS * ROWS
        wrong = int((rows.lot != 1).sum())
        return wrong > 0, f"{wrong} of {len(rows)} rows have the later value, after {events(client)}"


if __name__ == "__main__":
    main(test)
