"""A job outlives a death, and then each further action on its DataFrame is refused, with no further fault.

Promise (the guide's row on cached partitions): the job fails where a result of a running job or query has the earlier
rows.

Cause, while outputs waited: the running stage makes its result from the kept outputs. The next stage has them given
up, and the repeat is judged against that result.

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

table = spark.range(0, 4000, 1, 2).selectExpr("id", "reflect('java.util.UUID', 'randomUUID') as token").cache()
rows = table.repartition(2, "id").select(F.udf(gate, "long")("id").alias("n"), "token")
def ids():
    try:
        return sorted(row.n for row in rows.collect()) == list(range(4000))
    except Exception as error:
        return reason(error)[-260:-100]
found = [ids(), ids(), ids()]
report(found == [True] * 3 or found)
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
