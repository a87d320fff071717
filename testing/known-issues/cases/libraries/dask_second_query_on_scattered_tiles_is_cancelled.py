"""Promise: Dask's programs need no change, and no new query uses a finished shuffle that lingers.

No fault is needed. A function scatters an array's tiles, names them, rechunks them, and persists something of the
result. The program calls it twice for one array, and keeps the first result. The second query is cancelled. Plain Dask
answers both (--plain).

Cause: the first shuffle's barrier lingers. Its scattered inputs have gone, so Dask has forgotten its transfer tasks,
and marked it `has_lost_dependencies`. Without the plug-in the barrier would be forgotten too, and the second graph
would make it anew. Now that graph is built on the old barrier. Only then does `_end_finished_behind`
(integrations/python/python/keelring/dask/scheduler.py) let it go, and Dask forgets it along with the whole new query.
--control drops the first result before the second query.
"""

import gc
import logging
import sys
import time

import dask
import dask.array as da
import distributed
import numpy as np
from _pool import CONTROL, Pool, main

PARTS, SIDE = 4, 100


def query(client, parts, factor):
    futures = client.scatter(parts)
    tiles = [da.from_delayed(it, parts[0].shape, int, name=f"tile-{n}") for n, it in enumerate(futures)]
    result = (da.concatenate(tiles).rechunk((SIDE, SIDE // PARTS), method="p2p") * factor).persist()
    distributed.wait(result, timeout=60)
    return result


def test() -> tuple[bool, str]:
    with Pool(size="64MiB") as pool:
        if "--plain" not in sys.argv:
            dask.config.set({"distributed.scheduler.preload": ["keelring.dask"], "keelring.pool-file": pool.file})
        with distributed.Client(
            n_workers=2,
            threads_per_worker=2,
            host="127.0.0.1",
            dashboard_address="127.0.0.1:0",
            silence_logs=logging.CRITICAL,
        ) as client:
            whole = np.arange(SIDE * SIDE).reshape(SIDE, SIDE)
            parts = np.split(whole, PARTS)
            first = query(client, parts, 2)
            assert (first.compute() == 2 * whole).all()
            if CONTROL:
                del first
            gc.collect()
            time.sleep(3)
            try:
                found = query(client, parts, 3).compute()
            except BaseException as error:
                return True, f"with no fault, the second query failed: {error!r:.200}"
            is_right = (found == 3 * whole).all()
            return not is_right, f"the second query's answer is {'right' if is_right else 'wrong'}"


if __name__ == "__main__":
    main(test)
