"""Promise: with no fault, the rows are exactly Dask's.

Trigger: a program scatters each batch under the same names, shuffles it and lets the futures go at once. The next
scatter comes just as that shuffle ends, and overtakes any order to free the old values. That window is a few
milliseconds, so the workers here take such orders two seconds late, once plain Dask has no more to give.

Control: plain Dask.

See journal/bug-dask-kept-inputs-met-later-scatters.md.
"""

import time

import dask
import dask.dataframe as dd
import distributed
import pandas as pd
from _dask import META, PARTS, apart, await_freed, await_inputs, draw, late
from _pool import CONTROL, Pool, main

DELAY_S = 2


def free_late(dask_worker: distributed.Worker) -> None:
    def handle(keys: list[str], stimulus_id: str) -> None:
        if any(str(key).startswith("part-") for key in keys):
            dask_worker.loop.call_later(DELAY_S, free, keys=keys, stimulus_id=stimulus_id)
        else:
            free(keys=keys, stimulus_id=stimulus_id)

    free, dask_worker.stream_handlers["free-keys"] = dask_worker.stream_handlers["free-keys"], handle


def test() -> tuple[bool, str]:
    with Pool(size="64MiB") as pool, apart(pool, plugin=not CONTROL, workers=1) as client:

        def scatter(batch: int) -> list[distributed.Future]:
            return [*client.scatter({f"part-{at}": draw(at).assign(lot=float(batch)) for at in range(PARTS)}).values()]

        def shuffle(parts: list[distributed.Future]) -> distributed.Future:
            inputs = [*map(dask.delayed(pd.DataFrame.copy), parts), dask.delayed(late)(0, str(pool.dir))]
            return client.compute(dd.from_delayed(inputs, meta=META).shuffle("id", force=True))

        first = shuffle(parts := scatter(1))
        for part in parts:
            part.release()
        await_inputs(client, PARTS), await_freed(client), client.run(free_late)
        (pool.dir / "open").touch(), distributed.wait(first)
        parts = scatter(2)
        time.sleep(DELAY_S + 0.5)
        try:
            found = [sorted(set(job.result(60).lot)) for job in (first, shuffle(parts))]
        except BaseException as error:
            return True, f"batch 2 ended with {error!r:.100}"
        return found != [[1], [2]], f"batches 1 and 2 have the rows of {found}"


if __name__ == "__main__":
    main(test)
