"""Promise: if a server loses its memory, a Dask shuffle's inputs run again, and the job fails only if they give other
rows.

A job rechunks a persisted masked array, which never changes. While the outputs are being read, the user fetches the
input's chunks. A server then loses its memory, and the job fails with "they gave other rows than those that are in
use".

Cause: an array's digest is that of its pickle (integrations/python/python/keelring/dask/worker.py, `_encode_array`). A
masked array works out its default `fill_value` at the first use, and its pickle has None until then. Dask uses that
value whenever it sends or spills a chunk, so the same chunk has another digest afterwards.
Control: nobody fetches the input.
"""

import logging
import time
from pathlib import Path

import dask
import dask.array as da
import distributed
import numpy as np
from _pool import CONTROL, Pool, main


def hold_all_but_the_first(chunk, folder):
    folder = Path(folder)
    if (folder / "first").exists():
        (folder / "second").touch()
        while not (folder / "open").exists():
            time.sleep(0.05)
    (folder / "first").touch()
    return chunk


def test() -> tuple[bool, str]:
    with Pool(size="64MiB") as pool:
        dask.config.set(
            {
                "distributed.scheduler.preload": ["keelring.dask"],
                "keelring.pool-file": pool.file,
                "array.chunk-size": "64KiB",
            }
        )
        with distributed.Client(
            n_workers=1,
            threads_per_worker=1,
            host="127.0.0.1",
            dashboard_address="127.0.0.1:0",
            silence_logs=logging.CRITICAL,
        ) as client:
            values = np.arange(240.0 * 240).reshape(240, 240)
            source = da.ma.masked_less(da.from_array(values, chunks=(30, 240)), 1000).persist()
            distributed.wait(source)
            turned = source.rechunk((240, 30), method="p2p")
            result = turned.map_blocks(hold_all_but_the_first, str(pool.dir), meta=source._meta).persist()
            while not (pool.dir / "second").exists():
                time.sleep(0.05)
            if not CONTROL:
                client.gather(distributed.futures_of(source))
            pool.kill(0)
            pool.wipe(0)
            pool.start(0)
            pool.run("format", "--seats", 256, "--lease-s", 4)
            (pool.dir / "open").touch()
            distributed.wait(result, timeout=90)
            events = [event["action"] for _, event in client.get_events("keelring")]
            assert events[:2] == ["pooled", "lost"], events
            try:
                answer = result.compute()
            except Exception as error:
                return True, f"the job failed with {error!r}, caused by {error.__cause__!r}"
            is_right = np.array_equal(answer.filled(-1), np.where(values < 1000, -1, values))
            return not is_right, f"the job finished, and its answer is {'right' if is_right else 'wrong'}"


if __name__ == "__main__":
    main(test)
