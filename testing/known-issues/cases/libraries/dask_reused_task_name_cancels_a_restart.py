"""Promise: if a server loses its memory, a Dask shuffle's inputs run again.

Trigger: a job has a finished shuffle of released scattered rows, named tasks after it, and an open shuffle after those.
Another query, with no shuffle, reuses one such name. A server then loses its memory.

Cause: `_stale` follows the old task's inputs too, and so forgets the finished shuffle, though a rename would do.

Control: the other query has another name. With --plain, there is no plug-in.
"""

import sys
import time

import dask
import dask.dataframe as dd
import pandas as pd
from _dask import META, PARTS, ROWS, apart, draw, events, late
from _pool import CONTROL, Pool, main


def test() -> tuple[bool, str]:
    with Pool(size="64MiB") as pool, apart(pool, plugin="--plain" not in sys.argv) as client:
        parts = client.scatter([draw(at) for at in range(PARTS)])
        mixed = dd.from_delayed(parts, meta=META).shuffle("id", force=True).to_delayed()
        tiles = [dask.delayed(pd.DataFrame.copy)(it, dask_key_name=f"tile-{at}") for at, it in enumerate(mixed)]
        table = dd.from_delayed([*tiles, dask.delayed(late)(0, str(pool.dir))], meta=META)
        job = client.compute(table.shuffle("lot", force=True))
        time.sleep(5)
        for part in parts:
            part.release()
        time.sleep(2)
        assert client.submit(int, 7, key="other" if CONTROL else "tile-0").result(20) == 7
        pool.kill(0), pool.wipe(0), pool.start(0), pool.run("format", "--seats", 256, "--lease-s", 4)
        (pool.dir / "open").touch()
        try:
            found = job.result(30).id.nunique()
        except BaseException as error:
            return True, f"the job failed after {events(client)}: {error!r:.100}"
        return found != PARTS * ROWS, f"the job gave {found} of {PARTS * ROWS} rows after {events(client)}"


if __name__ == "__main__":
    main(test)
