"""Promise: if a server loses its memory, a Dask shuffle's inputs run again, even those made from scattered rows.

Trigger: a program writes `table = table.STEP().persist()` for each step, on scattered rows, and submits the shuffle
while the step before it still runs. A server then loses its memory.

Control: the program waits for that step first. With --plain, there is no plug-in.

See journal/bug-dask-dropped-the-input-of-a-pending-step.md.
"""

import gc
import sys
import time
from pathlib import Path

import dask.dataframe as dd
import distributed
import pandas as pd
from _dask import META, PARTS, ROWS, apart, await_inputs, draw, events, late
from _pool import CONTROL, Pool, main


def slow(rows: pd.DataFrame, gate: str) -> pd.DataFrame:
    while not Path(gate).exists():
        time.sleep(0.05)
    return rows


def test() -> tuple[bool, str]:
    with Pool(size="64MiB") as pool, apart(pool, plugin="--plain" not in sys.argv) as client:
        gate = pool.dir / "step"
        table = dd.from_delayed(client.scatter([draw(at) for at in range(PARTS)]), meta=META)
        table = table.assign(lot=table.lot * 2).persist()
        distributed.wait(table)
        table = table.map_partitions(slow, str(gate), meta=META).persist()
        if CONTROL:
            gate.touch(), distributed.wait(table)
        gc.collect(), time.sleep(1)
        # The late input only holds the barrier back.
        table = dd.concat([table, dd.from_map(late, [PARTS], folder=str(pool.dir), meta=META)])
        table = table.shuffle("id", force=True).persist()
        gc.collect(), time.sleep(1), gate.touch()
        await_inputs(client, PARTS), time.sleep(2)
        pool.kill(0), pool.wipe(0), pool.start(0), pool.run("format", "--seats", 256, "--lease-s", 4)
        (pool.dir / "open").touch()
        try:
            found = client.compute(table).result(60).id.nunique()
        except BaseException as error:
            assert "lost" in events(client), (events(client), error)
            return True, f"the job failed after the events {events(client)}: {error!r:.200}"
        return found != PARTS * ROWS, f"the job gave {found} of {PARTS * ROWS} rows after {events(client)}"


if __name__ == "__main__":
    main(test)
