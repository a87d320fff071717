"""One flipped bit in a server's memory silently changes a value in the result of a Dask shuffle.

Promise: "Under faults, they are rows that Dask could have given". Spark's plug-in and DataFusion's
adapter both notice damaged bytes, and docs/dask.md names no such limit.

Symptom: the job succeeds, with a value that was never in its input, and there is no `lost` event.

Cause: each output reads a range of each parcel (integrations/python/python/keelring/dask/store.py:65), and parcels
have no checksum. Nor has a receipt one for its blocks (worker.py:98-105).

The control flips no bit.
"""

import os, struct, time

import _rig

BASE, ROWS, PARTS = 0x1122334400000000, 5000, 4


def part(at, gate):
    import numpy as np, pandas as pd

    while at == PARTS - 1 and not os.path.exists(gate):  # One input is slow.
        time.sleep(0.05)
    ids = np.arange(at * ROWS, (at + 1) * ROWS)
    return pd.DataFrame({"id": ids, "value": BASE + ids})


def main():
    import dask.dataframe as dd

    with _rig.Pool(mib=64) as pool, _rig.dask_cluster(pool) as client:
        gate = pool.dir / "gate"
        frame = dd.from_map(part, range(PARTS), args=[str(gate)], meta={"id": "int64", "value": "int64"})
        future = client.compute(frame.shuffle("id"))
        try:
            until = time.monotonic() + 60
            while not pool.sealed():
                assert time.monotonic() < until
            time.sleep(3)
            if not _rig.CONTROL:
                values = (struct.pack("<q", BASE + row) for row in range(77, 3 * ROWS, 1000))
                assert any(pool.flip(server, value, 3) for value in values for server in range(4))
        finally:
            gate.touch()
        try:
            got = future.result(90)
        except TimeoutError:
            raise
        except Exception as error:
            return False, f"the job failed with {error!r}"
        wrong = got[got.value != BASE + got.id]
        seen = f"{len(got)} rows, of which {len(wrong)} are wrong (ids {list(wrong.id)}); events: {_rig.events(client)}"
        return len(wrong) > 0 or len(got) != PARTS * ROWS, seen


if __name__ == "__main__":
    _rig.judge(main)
