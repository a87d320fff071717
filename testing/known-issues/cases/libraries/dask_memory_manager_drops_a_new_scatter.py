"""Promise: with no fault, the rows are exactly Dask's.

Trigger: a batch was broadcast, and only the plug-in still keeps it. The next batch is scattered under the same names.
That takes 3 s, since a worker pauses, and Dask's memory manager drops spare copies meanwhile.

Control: plain Dask.

See journal/bug-dask-kept-inputs-met-later-scatters.md.
"""

import signal
import threading

import dask
import dask.dataframe as dd
import distributed
import pandas as pd
from _dask import META, apart, await_freed, await_inputs, draw, late
from _pool import CONTROL, Pool, main

PARTS = 12


def test() -> tuple[bool, str]:
    with Pool(size="64MiB") as pool, apart(pool, plugin=not CONTROL, workers=3) as client:

        def start(batch: int, **options: bool) -> distributed.Future:
            parts = client.scatter({f"part-{at}": draw(at).assign(lot=float(batch)) for at in range(PARTS)}, **options)
            inputs = [dask.delayed(pd.DataFrame.copy)(it) for it in parts.values()]
            table = dd.from_delayed([*inputs, dask.delayed(late)(0, str(pool.dir))], meta=META)
            job = client.compute(table.shuffle("id", force=True))
            for part in parts.values():
                part.release()
            return job

        for batch in 1, 3, 5:
            (pool.dir / "open").unlink(missing_ok=True)
            first = start(batch, broadcast=True)
            await_inputs(client, PARTS), await_freed(client)
            pool.workers[0].send_signal(signal.SIGSTOP)
            threading.Timer(3, pool.workers[0].send_signal, [signal.SIGCONT]).start()
            second = start(batch + 1)
            (pool.dir / "open").touch()
            assert set(first.result(30).lot) == {batch}
            try:
                if (lots := set(second.result(25).lot)) != {batch + 1}:
                    return True, f"batch {batch + 1} has the rows of {lots}"
            except BaseException as error:
                return True, f"batch {batch + 1} ended with {error!r:.100}"
            del first, second
            await_freed(client)
        return False, "every batch had its own rows"


if __name__ == "__main__":
    main(test)
