"""Promise: after a server's loss the inputs run again, and equal rows do not pass for other rows.

Symptom: each chunk is made by `np.ma.masked_all`, and partly filled with fixed values. A server's loss fails the job
with `LostError`.

Cause: `of_array` (dask/digests.py) also hashes the bytes under the mask, which are whatever was in memory before.

Control: the same values and mask, with zeros under the mask.
"""

import time
from pathlib import Path

import dask.array as da
import numpy as np
from _dask import apart, events
from _pool import CONTROL, Pool, main


def tile(chunk, is_zeroed):
    out = np.ma.array(np.zeros(chunk.shape), mask=True) if is_zeroed else np.ma.masked_all(chunk.shape)
    out[:, ::2] = chunk[:, ::2]
    return out


def gate(chunk, folder):
    Path(folder, "reached").touch()
    while not Path(folder, "open").exists():
        time.sleep(0.05)
    return chunk


def test() -> tuple[bool, str]:
    with Pool(size="64MiB") as pool, apart(pool, workers=1, threads=1) as client:
        values, meta = np.arange(3600.0).reshape(60, 60), np.ma.empty((0, 0))
        source = da.from_array(values, (10, 60)).map_blocks(tile, CONTROL, meta=meta)
        job = client.compute(source.rechunk((60, 10), method="p2p").map_blocks(gate, str(pool.dir), meta=meta))
        while not (pool.dir / "reached").exists():
            time.sleep(0.1)
        pool.kill(0), pool.wipe(0), pool.start(0)
        pool.run("format", "--seats", 256, "--lease-s", 4)
        (pool.dir / "open").touch()
        error = job.exception(60)
        return bool(error), f"the job gives {error!r:.60}; events {events(client)}"


if __name__ == "__main__":
    main(test)
