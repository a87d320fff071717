"""A deterministic job that ends in a barrier stage fails, because an executor died in an earlier stage.

Promise (the guide's row on cached partitions): jobs need no change, and fail only if a repeat's rows differ.

Cause, while outputs waited: `LostCaches.onStageSubmitted` gives outputs up after Spark has chosen the stage. Its
readers get a MetadataFetchFailedException, and Spark never retries a barrier result stage.

--control leaves the trigger out. --plain has no plug-in.
"""

import os
import signal
import sys

from _pool import CONTROL, Pool, main, until
from _spark import Job

PROGRAM = (
    f"FLAGS = {sys.argv[1:]}"
    + """
spark = start("local-cluster[1,2,1024]")
sc = spark.sparkContext
def gate(value):
    while not os.path.exists(DIR + "/go"):
        open(DIR + "/waits", "w").close()
        time.sleep(0.1)
    return value

table = sc.parallelize(range(4000), 2).cache()
rows = table.map(lambda x: (x, x)).partitionBy(2).map(gate).partitionBy(2).barrier().mapPartitions(lambda it: it)
try:
    report(sorted(rows.keys().collect()) == list(range(4000)))
except Exception as error:
    report(" ".join(str(error).splitlines()[1:3])[:420])
"""
)


def body():
    with Pool(2, "64MiB") as pool:
        pool.start(("--seats", 64, "--lease-s", 30))
        with Job(pool, {}, PROGRAM, plugin="--plain" not in sys.argv) as job:
            assert until((pool.dir / "waits").exists, 150), pool.log("spark")[-2000:]
            if not CONTROL:
                (executor,) = job.executors().values()
                os.kill(executor, signal.SIGKILL)
            (pool.dir / "go").touch()
            found = job.report()
    return found is not True, f"whether the job gave the right rows: {found}"


main(body)
