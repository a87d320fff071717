"""After one death, a query silently compares a cached table with a value that its own subquery took from the lost
rows.

Promise (the guide): no wrong row. If the earlier output has gone into a subquery, the job fails.

Cause, while outputs waited: `keepsRows` takes only a stage whose RDD has one partition for a subquery. This one has
two, so it goes on with the old outputs. Nobody needs them afterwards, so no repeat is judged.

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

# A subquery takes its partitions in two jobs. The death comes in the last one, or with --early in the first.
PART = 0 if "--early" in FLAGS else 1
ID = spark.range(100).where("pmod(hash(id), 2) = 1").first().id
gated = F.udf(lambda id: gate(id) if TaskContext.get().partitionId() == PART else id, "long")
spark.udf.register("gated", gated.asNondeterministic())
table = spark.range(0, 4000, 1, 2).selectExpr("id", "reflect('java.util.UUID', 'randomUUID') as token").cache()
table.count()
table.createTempView("t")
table.repartition(2, "id").createTempView("u")
try:
    test = f"token = (select token from u where gated(id) = {ID})"
    query = f"select id, true as ok from t where {test}" if "--where" in FLAGS else f"select id, {test} as ok from t"
    found = [row.id for row in spark.sql(query).collect() if row.ok]
    report(found == [ID] or found)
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
    return isinstance(found, list), f"whether the job gave the right rows: {found}"


main(body)
