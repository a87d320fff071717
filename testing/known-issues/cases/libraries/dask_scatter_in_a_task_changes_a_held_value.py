"""Promise: "With no fault, the rows are exactly Dask's."

Symptom: a program holds a future for a scattered value. A task scatters another value under that name. The program's
future then has the other value. In plain Dask it keeps its own. No shuffle is needed.

Cause: `from_a_task` (dask/scatters.py) replaces every value, and not only those that only the plug-in keeps.

Control: plain Dask.
"""

import distributed
from _dask import apart
from _pool import CONTROL, Pool, main


def helper():
    with distributed.worker_client() as client:
        client.scatter({"rate": 2})


def test() -> tuple[bool, str]:
    with Pool(size="64MiB") as pool, apart(pool, plugin=not CONTROL, workers=1) as client:
        worker = min(client.nthreads())
        rate = client.scatter({"rate": 1}, workers=[worker])["rate"]
        client.submit(helper, workers=[worker]).result(30)
        found = client.submit(lambda it: it, rate).result(30)
        return found != 1, f"the held value was 1, and is {found}"


if __name__ == "__main__":
    main(test)
