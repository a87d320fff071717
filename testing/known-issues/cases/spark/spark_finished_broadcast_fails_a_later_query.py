"""One executor's death fails a query because an earlier, finished query once broadcast the same cached table.

Promise (integrations/spark/README.md): the job fails if "a broadcast or a result of a running job or query has the
earlier" rows.

Symptom: a cached table has a random column. A first query broadcasts it, ends, and is collected as garbage. A second
one shuffles the table, and the executor is killed before it has any result. It fails. Plain Spark finishes it.

Cause: `CacheResults.broadcasts` keeps an entry until the table is unpersisted, and asks neither whether the broadcast
lives, nor whether the repeated task uses it.

--control leaves the first query's broadcast out. --plain has no plug-in.
"""

import os
import signal
import sys

from _pool import CONTROL, Pool, main, until
from _spark import Job

PROGRAM = (
    f"CONTROL = {CONTROL}"
    + """
import gc
spark = start("local-cluster[1,2,1024]")

@F.udf("long")
def gated(id):
    while not os.path.exists(DIR + "/go"):
        open(DIR + "/waits", "w").close()
        time.sleep(0.1)
    return id

table = spark.range(0, 4000, 1, 4).selectExpr("id", "reflect('java.util.UUID', 'randomUUID') as token").cache()
assert table.count() == 4000
if not CONTROL:
    assert spark.range(100).join(F.broadcast(table), "id").count() == 100
for _ in range(3):
    spark.range(1).collect(), gc.collect(), time.sleep(1), spark.sparkContext._jvm.System.gc()
try:
    rows = table.repartition(2, "id").select(gated("id").alias("id"), "token").collect()
    report(sorted(row.id for row in rows) == list(range(4000)))
except Exception as error:
    report(reason(error))
"""
)


def body() -> tuple[bool, str]:
    with Pool(2, "64MiB") as pool:
        pool.start(("--seats", 64, "--lease-s", 30))
        with Job(pool, {}, PROGRAM, plugin="--plain" not in sys.argv) as job:
            assert until((pool.dir / "waits").exists, 200), pool.log("spark")[-2000:]
            (executor,) = job.executors().values()
            os.kill(executor, signal.SIGKILL)
            (pool.dir / "go").touch()
            found = job.report()
    return found is not True, f"whether the second query gave each id once: {found}"


main(body)
