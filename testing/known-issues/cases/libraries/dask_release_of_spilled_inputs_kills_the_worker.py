"""Promise: Dask's programs need no change, and with no fault the rows are exactly Dask's.

Trigger: a worker with a nanny and the default memory settings holds scattered objects that are larger than its memory
together, so it has spilled them. Dask cannot size them, as with any class of the user's. A shuffle has taken them, and
the program releases their futures. The plug-in must keep them without reading them all back.

Control: the futures are held. With --plain, there is no plug-in.

See journal/bug-dask-rename-read-spilled-inputs.md.
"""

import subprocess
import sys
import time
from pathlib import Path
from types import SimpleNamespace

import dask
import dask.dataframe as dd
import numpy as np
import pandas as pd
from _dask import META, ROWS, apart, await_inputs, draw, events, late
from _pool import CONTROL, MiB, Pool, main

PARTS, SIZE, LIMIT = 36, 20 * MiB, "700MiB"


def test() -> tuple[bool, str]:
    def clean(raw: SimpleNamespace) -> pd.DataFrame:
        time.sleep(0.3)
        return raw.rows.copy()

    with Pool(size="64MiB") as pool, apart(pool, plugin="--plain" not in sys.argv, workers=1, threads=2) as client:
        client.retire_workers([*client.nthreads()], close_workers=True)
        line = [word for word in pool.workers[0].args if word != "--no-nanny"]
        line[line.index("--name") + 1] = "1"
        with open(pool.dir / "worker.log", "w") as log:
            pool.spawn(
                [*line, "--memory-limit", LIMIT], cwd=Path(__file__).parent, stderr=log, stdout=subprocess.DEVNULL
            )
        client.wait_for_workers(1)
        workers, parts = client.nthreads(), []
        for at in range(PARTS):
            parts.append(client.scatter(SimpleNamespace(rows=draw(at), image=np.full(SIZE, at, "u1")), hash=False))
            time.sleep(0.2)
        inputs = [*map(dask.delayed(clean), parts), dask.delayed(late)(0, str(pool.dir))]
        job = client.compute(dd.from_delayed(inputs, meta=META).shuffle("id", force=True))
        await_inputs(client, PARTS)
        assert client.nthreads() == workers
        del inputs
        if not CONTROL:
            for part in parts:
                part.release()
        time.sleep(5), (pool.dir / "open").touch()
        try:
            found = job.result(80).id.nunique()
        except BaseException as error:
            kills = [at for at in (pool.dir / "worker.log").read_text().splitlines() if "memory budget" in at]
            return True, f"the job ended with {error!r:.100} after {events(client)} and {kills}"
        is_same = client.nthreads() == workers
        return found != PARTS * ROWS or not is_same, f"the job gave {found} rows; the worker lived: {is_same}"


if __name__ == "__main__":
    main(test)
