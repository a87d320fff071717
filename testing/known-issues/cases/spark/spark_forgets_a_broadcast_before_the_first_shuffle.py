"""After one executor's death, a query silently joins new cached rows with a broadcast of the old ones.

Promise (integrations/spark/README.md): "If the rows differ, and a broadcast or a result of a running job or query has
the earlier ones, the job fails", and "It never gives a wrong row."

Symptom: a cached table with random tokens is joined with its own broadcast, and shuffled. The executor is killed in the
last stage. The query ends without an error, and no row has found its partner. All settings are the defaults.

Cause: the driver adds its listeners at the application's first `registerShuffle`. An adaptive plan makes the broadcast
before that, so `CacheResults` never hears of it. `LostCaches` does learn of the earlier blocks, and gives the outputs
up.

--control leaves the kill out. With --warm an unrelated shuffle comes first, and the query is refused. --plain has no
plug-in.
"""

import os
import signal
import sys

from _pool import CONTROL, Pool, main, until
from _spark import Job

PROGRAM = (
    f"WARM = {'--warm' in sys.argv}"
    + """
spark = start("local-cluster[1,2,1024]")
if WARM:
    spark.range(10).repartition(2).collect()

@F.udf("long")
def gated(id):
    while not os.path.exists(DIR + "/go"):
        open(DIR + "/waits", "w").close()
        time.sleep(0.1)
    return id

table = spark.range(0, 4000, 1, 4).selectExpr("id", "reflect('java.util.UUID', 'randomUUID') as token").cache()
joined = table.join(F.broadcast(table.selectExpr("token", "id as other")), "token", "left")
try:
    rows = joined.repartition(2, "id").select(gated("id").alias("id"), "other").collect()
    report(sum(row.id == row.other for row in rows))
except Exception as error:
    report(reason(error))
"""
)


def body() -> tuple[bool, str]:
    with Pool(2, "64MiB") as pool:
        pool.start(("--seats", 64, "--lease-s", 30))
        with Job(pool, {}, PROGRAM, plugin="--plain" not in sys.argv) as job:
            assert until((pool.dir / "waits").exists, 200), pool.log("spark")[-2000:]
            if not CONTROL:
                (executor,) = job.executors().values()
                os.kill(executor, signal.SIGKILL)
            (pool.dir / "go").touch()
            found = job.report()
    if isinstance(found, str):
        assert "other rows" in found, found
        return False, "the query was refused, and gave no rows"
    return found != 4000, f"{found} of 4000 rows found their partner, with no error"


main(body)
