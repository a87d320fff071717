"""Promise: if a server loses its memory, a Dask job restarts on its own inputs.

Trigger: batch 1's shuffle is open, and only the plug-in keeps its inputs. Batch 2 is scattered under the same names to
other workers, and that takes some seconds, since one of them pauses. Batch 1 restarts meanwhile.

Control: no loss. With --plain, there is no plug-in.

See journal/bug-dask-kept-inputs-met-later-scatters.md.
"""

import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

import dask
import dask.dataframe as dd
import pandas as pd
from _dask import META, ROWS, apart, await_freed, await_inputs, draw, events, late
from _pool import CONTROL, Pool, main

PARTS = 12


def clean(rows: pd.DataFrame) -> pd.DataFrame:
    time.sleep(0.5)
    return rows.copy()


def batch(number: int) -> dict[str, pd.DataFrame]:
    return {f"part-{at}": draw(at).assign(lot=float(number)) for at in range(PARTS)}


def test() -> tuple[bool, str]:
    with Pool(size="64MiB") as pool, apart(pool, plugin="--plain" not in sys.argv, workers=1) as client:
        parts, first = client.scatter(batch(1)), client.nthreads().keys()
        inputs = [*map(dask.delayed(clean), parts.values()), dask.delayed(late)(0, str(pool.dir))]
        job = client.compute(dd.from_delayed(inputs, meta=META).shuffle("id", force=True))
        for part in parts.values():
            part.release()
        await_inputs(client, PARTS), await_freed(client)
        # The cluster grows by two workers.
        for name in "12":
            line = [*pool.workers[0].args]
            line[line.index("--name") + 1] = name
            pool.workers.append(pool.spawn(line, cwd=Path(__file__).parent, stderr=subprocess.DEVNULL))
        client.wait_for_workers(3), time.sleep(1)
        fresh = [*client.nthreads().keys() - first]
        if not CONTROL:
            pool.kill(0), pool.wipe(0), pool.start(0), pool.run("format", "--seats", 256, "--lease-s", 4)
        pool.workers[2].send_signal(signal.SIGSTOP)
        threading.Timer(10, pool.workers[2].send_signal, [signal.SIGCONT]).start()
        threading.Timer(1, (pool.dir / "open").touch).start()
        parts = client.scatter(batch(2), workers=fresh)
        try:
            counts = job.result(90).lot.value_counts().to_dict()
        except BaseException as error:
            assert "Cancelled" in type(error).__name__ or "Lost" in type(error).__name__, error
            return True, f"batch 1 failed with {error!r:.100} after {events(client)}"
        assert CONTROL or "--plain" in sys.argv or "lost" in events(client), "batch 1 never restarted"
        return counts != {1: PARTS * ROWS}, f"batch 1 has so many rows of each batch: {counts}, after {events(client)}"


if __name__ == "__main__":
    main(test)
