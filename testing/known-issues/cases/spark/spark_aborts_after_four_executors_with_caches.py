"""Promise (integrations/spark/README.md): the deaths of executors with cached partitions abort no stage that gets on.

Trigger: a cached range is shuffled, and read by a long stage. The executor is killed four times in that stage, each
time after new progress. See journal/bug-spark-deaths-used-up-a-stages-attempts.md.

--control has the same kills, and no cache. --plain has Spark's shuffle service in the place of the plug-in.
"""

import os
import signal
import sys

from _pool import CONTROL, Pool, address, main, until
from _spark import Job

PLAIN = "--plain" in sys.argv
PROGRAM = (
    f"CACHE = {not CONTROL}"
    + """
spark = start(MASTER)

@F.udf("long")
def gated(id):
    part = TaskContext.get().partitionId()
    while part % 2 and not os.path.exists(f"{DIR}/go{part}"):
        open(f"{DIR}/waits{part}", "w").close()
        time.sleep(0.1)
    return id

table = spark.range(0, 4000, 1, 4)
if CACHE:
    table.cache()
try:
    report(sorted(row[0] for row in table.repartition(9, "id").select(gated("id")).collect()) == list(range(4000)))
except Exception as error:
    report(" ".join(str(error).splitlines()[1:4])[:420])
"""
)


def body() -> tuple[bool, str]:
    with Pool(2, "64MiB") as pool:
        pool.start(("--seats", 64, "--lease-s", 30))
        service = (
            {"spark.shuffle.service.enabled": "true", "spark.shuffle.service.port": address().split(":")[1]}
            if PLAIN
            else {}
        )
        pool.env["SPARK_WORKER_OPTS"] = " ".join(f"-D{key}={value}" for key, value in service.items())
        with Job(pool, {"spark.cores.max": 1, **service}, PROGRAM, plugin=not PLAIN, workers=1) as job:
            for part in 1, 3, 5, 7:
                assert until((pool.dir / f"waits{part}").exists, 150), pool.log("spark")[-2000:]
                (executor,) = job.executors().values()
                os.kill(executor, signal.SIGKILL)
                (pool.dir / f"go{part}").touch()
            found = job.report()
    return found is not True, f"whether the query gave each id once: {found}"


main(body)
