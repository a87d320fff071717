"""One death in the middle stage of an adaptive query on a cached table with a random column fails the query.

Promise (the guide's row on cached partitions): the job fails where a result or a broadcast has the earlier rows.
There is none.

Cause, while outputs waited: the running stage goes on with the old outputs, and its shuffle is planned. The next
stage has them given up before it may read. `judgeUnlike` then finds that shuffle `isPlanned && !wasRead`, and
refuses. With --sort, the sort's sample is made from the kept outputs.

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

gated = F.udf(gate, "long")
table = spark.range(0, 4000, 1, 2).selectExpr("id", "reflect('java.util.UUID', 'randomUUID') as token").cache()
middle = table.repartition(2, "id").select(gated("id").alias("n"), "token")
try:
    rows = (middle.orderBy("n") if "--sort" in FLAGS else middle.groupBy("n").agg(F.max("token"))).collect()
    report(sorted(row.n for row in rows) == list(range(4000)))
except Exception as error:
    report(reason(error))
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
