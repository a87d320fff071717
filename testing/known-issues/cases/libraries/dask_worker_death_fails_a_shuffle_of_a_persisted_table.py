"""Promise: a worker that dies takes no finished part of a shuffle with it, and may cost time but not the answer.

Symptom: `table = table.persist()`, then `table = table.shuffle(...).persist()`. The table has a column that differs
between runs, and the program never reads it. One worker is killed among the shuffle's inputs. The pool is healthy,
and no shuffle restarts. The job fails with `LostError`. Plain Dask (--plain) finishes it with every row.

Cause, from reading: a receipt that had no second copy yet dies with the worker, so that one input runs again and has
another digest. `take_back` (dask/reruns.py) now refuses because its source `is_shown`, although the barrier has
never run. If the same partition dies a moment earlier, it is computed again and the job finishes.

Control: no worker dies.
"""

import gc
import sys
import time

import dask.dataframe as dd
import distributed
from _dask import META, ROWS, apart, draw, events, finished_inputs
from _pool import CONTROL, Pool, main


def slow(rows):
    time.sleep(0.03)
    return rows


def test() -> tuple[bool, str]:
    outcomes = []
    with Pool(size="256MiB") as pool, apart(pool, plugin="--plain" not in sys.argv, workers=8) as client:
        for turn in range(6):
            table = dd.from_map(draw, range(turn * 200, turn * 200 + 200), meta=META).persist()
            distributed.wait(table)
            table = table.map_partitions(slow, meta=META).shuffle("id", force=True, npartitions=8).persist()
            gc.collect()
            while client.run_on_scheduler(finished_inputs) < 60:
                time.sleep(0.02)
            if not CONTROL:
                pool.workers[turn].kill()
            try:
                outcomes.append(client.compute(table).result(40).id.nunique())
            except Exception as error:
                outcomes.append(type(error).__name__)
            del table
            gc.collect(), time.sleep(1)
        return outcomes != [200 * ROWS] * 6, f"six jobs gave {outcomes}; events {set(events(client))}"


if __name__ == "__main__":
    main(test)
