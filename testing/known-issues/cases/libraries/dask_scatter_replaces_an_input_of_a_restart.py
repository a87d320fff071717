"""Promise: under faults the rows are rows that Dask could have given.

Trigger: a server loses its memory, and a shuffle restarts while the program still holds its scattered inputs. The
program then releases them, and scatters the next batch under the same names before the restart has read them.
The two batches go to different workers, so the outcome depends on where Dask runs the restart's tasks.

Cause: the restart makes Dask need those names for longer, so the scatter meets keys that are in use.
See journal/1401-kept-inputs-get-private-names.md.

Control: the next batch has other names.
"""

import time

import dask
import dask.dataframe as dd
import distributed
import pandas as pd
from _dask import META, PARTS, ROWS, apart, await_inputs, draw, events, late
from _pool import CONTROL, Pool, main


def is_restarting(dask_scheduler: distributed.Scheduler) -> bool:
    return dask_scheduler.tasks["gate"].state == "processing"


def test() -> tuple[bool, str]:
    with Pool(size="64MiB") as pool, apart(pool) as client:

        def scatter(name: str, batch: int) -> list[distributed.Future]:
            rows = {f"{name}-{at}": draw(at).assign(lot=float(batch)) for at in range(PARTS)}
            return [*client.scatter(rows, workers=[sorted(client.nthreads())[batch - 1]]).values()]

        (folder := pool.dir / "gate").mkdir(), (folder / "open").touch()
        parts, gate = scatter("part", 1), dask.delayed(late)(1, str(folder), dask_key_name="gate")
        tiles = [dask.delayed(pd.concat)([it, gate]) for it in parts]
        table = dd.from_delayed([*tiles, dask.delayed(late)(0, str(pool.dir))], meta=META)
        job = client.compute(table.shuffle("id", force=True))
        await_inputs(client, PARTS)
        (folder / "open").unlink()
        pool.kill(0), pool.wipe(0), pool.start(0), pool.run("format", "--seats", 256, "--lease-s", 4)
        (pool.dir / "open").touch()
        while not client.run_on_scheduler(is_restarting):
            assert not job.done()
            time.sleep(0.2)
        for part in parts:
            part.release()
        time.sleep(2)
        _held = scatter("other" if CONTROL else "part", 2)
        (folder / "open").touch()
        rows = job.result(60)
        assert len(rows) == PARTS * ROWS
        wrong = int((rows.lot != 1).sum())
        return wrong > 0, f"{wrong} of {len(rows)} rows are the next batch's, after {events(client)}"


if __name__ == "__main__":
    main(test)
