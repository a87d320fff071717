"""Promise: with no fault, the rows are exactly Dask's, and a released input's name is free as in plain Dask.

Trigger: a batch was scattered and has been spilled. Its shuffle is open and has taken it. The program releases the
futures, waits a second, and scatters the next batch under the same names.

Control: nothing is spilled. With --plain, there is no plug-in.

See journal/bug-dask-rename-read-spilled-inputs.md.
"""

import os
import sys
import time

import dask
import dask.dataframe as dd
import distributed
import pandas as pd
from _dask import META, apart, await_inputs, draw, events, late
from _pool import CONTROL, Pool, main

PARTS, WORDS, PAUSE_S = 24, 300_000, 1


def test() -> tuple[bool, str]:
    if not CONTROL:
        limit = distributed.worker_memory.parse_memory_limit("auto", 2, logger=distributed.worker.logger)
        os.environ["DASK_DISTRIBUTED__WORKER__MEMORY__TARGET"] = str(50e6 / limit)
    words = pd.Series([f"word-{at}" for at in range(WORDS)], dtype=object)

    def clean(raw: tuple[pd.DataFrame, pd.Series]) -> pd.DataFrame:
        return raw[0].copy()

    with Pool(size="64MiB") as pool, apart(pool, plugin="--plain" not in sys.argv, workers=1) as client:

        def scatter(batch: int, text: pd.Series) -> list[distributed.Future]:
            values = {f"part-{at}": (draw(at).assign(lot=float(batch)), text) for at in range(PARTS)}
            if batch == 1:  # In one call, the parts would share one copy of the text.
                return [client.scatter({key: value})[key] for key, value in values.items()]
            return [*client.scatter(values).values()]

        def shuffle(parts: list[distributed.Future]) -> distributed.Future:
            inputs = [*map(dask.delayed(clean), parts), dask.delayed(late)(0, str(pool.dir))]
            return client.compute(dd.from_delayed(inputs, meta=META).shuffle("id", force=True))

        first = shuffle(parts := scatter(1, words))
        await_inputs(client, PARTS)
        for part in parts:
            part.release()
            time.sleep(0.01)
        time.sleep(PAUSE_S)
        began, parts = time.monotonic(), scatter(2, words[:10])
        took = f"the scatter took {time.monotonic() - began:.1f} s"
        second = shuffle(parts)
        (pool.dir / "open").touch()
        for batch, job in enumerate((first, second), 1):
            try:
                if (lots := set(job.result(60).lot)) != {batch}:
                    return True, f"batch {batch} has the rows of {lots}; {took}"
            except BaseException as error:
                return (
                    True,
                    f"batch {batch} ended with {error!r:.100}; {len(client.nthreads())} workers are left; {took}",
                )
        return False, f"each batch had its own rows after {events(client)}; {took}"


if __name__ == "__main__":
    main(test)
