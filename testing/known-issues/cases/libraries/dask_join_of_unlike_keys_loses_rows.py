"""Promise: a Dask job gives the right rows, or fails.

Symptom: one table's keys are in seconds, and the other has the same times in nanoseconds. Their join finds about a
quarter of its rows, with no error. Dask does so without the plug-in too (docs/dask.md).

Cause: Dask hashes equal keys of unlike dtypes to different partitions.
Control: both keys have one dtype.
"""

import dask.dataframe as dd
import pandas as pd
from _dask import apart
from _pool import CONTROL, Pool, main


def test() -> tuple[bool, str]:
    with Pool(size="64MiB") as pool, apart(pool, workers=1):
        seconds = pd.DataFrame({"key": pd.date_range("2020", periods=4000, unit="s")})
        left, right = dd.from_pandas(seconds, 4), dd.from_pandas(seconds if CONTROL else seconds.astype("M8[ns]"), 4)
        found = len(left.merge(right, on="key").compute())
    return found != 4000, f"the join gave {found} of 4000 rows, with no error"


if __name__ == "__main__":
    main(test)
