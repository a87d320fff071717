"""Promise: a Dask job gives the right rows, or fails.

Symptom: a table is shuffled by a random key, and the two halves of the result are computed apart. Together they have
some rows twice, and lack others. Dask does so without the plug-in too (docs/dask.md).

Cause: each `compute` runs the source again.
Control: the source has a seed.
"""

import dask.dataframe as dd
import numpy as np
import pandas as pd
from _dask import apart
from _pool import CONTROL, Pool, main


def draw(part: int, seed: int | None) -> pd.DataFrame:
    keys = np.random.default_rng(seed).integers(1000, size=1000)
    return pd.DataFrame({"id": np.arange(1000) + 1000 * part, "key": keys})


def test() -> tuple[bool, str]:
    with Pool(size="64MiB") as pool, apart(pool, workers=1):
        table = dd.from_map(draw, range(4), args=[1 if CONTROL else None]).shuffle("key")
        ids = pd.concat([table.partitions[:2].compute(), table.partitions[2:].compute()]).id
    repeated, missing = len(ids) - ids.nunique(), 4000 - ids.nunique()
    return bool(repeated or missing), f"of 4000 rows, {repeated} are repeated and {missing} are missing"


if __name__ == "__main__":
    main(test)
