"""Promise (integrations/spark/README.md): a job fails if a repeat's rows differ from those of a broadcast.

Trigger: a cached table with random tokens is broadcast into a join, which is saved as Parquet. The broadcast becomes
garbage. A later query joins the saved rows with the table, and an executor dies.
See journal/bug-spark-garbage-broadcast-failed-a-query.md.

--control leaves the kill out.
"""

import os
import signal
import sys

from _pool import CONTROL, Pool, main, until
from _spark import Job

PROGRAM = """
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
spark.range(4000).join(F.broadcast(table), "id").select("token").write.parquet(DIR + "/p")
saved = spark.read.parquet(DIR + "/p")
for _ in range(3):
    spark.range(1).collect(), gc.collect(), time.sleep(1), spark.sparkContext._jvm.System.gc()
spark.conf.set("spark.sql.autoBroadcastJoinThreshold", -1)
try:
    report(len(table.join(saved, "token").select(gated("id")).collect()))
except Exception as error:
    report("refused" if "A map task ran again" in str(error) else reason(error))
"""


def body() -> tuple[bool, str]:
    with Pool(2, "64MiB") as pool:
        pool.start(("--seats", 64, "--lease-s", 30))
        settings = {"spark.sql.shuffle.partitions": 2}
        with Job(pool, settings, PROGRAM, plugin="--plain" not in sys.argv) as job:
            assert until((pool.dir / "waits").exists, 200), pool.log("spark")[-2000:]
            (executor,) = job.executors().values()
            if not CONTROL:
                os.kill(executor, signal.SIGKILL)
            (pool.dir / "go").touch()
            found = job.report()
    return found != 4000 and (CONTROL or found != "refused"), f"of 4000 rows, the join gave: {found}"


main(body)
