"""Promise (integrations/spark/README.md): the deaths of executors with cached partitions abort no stage that gets on.

Trigger: as in spark_aborts_after_four_executors_with_caches, but with six deaths, and the long stage feeds another
shuffle. From its third attempt, its outputs are files that go with the executor.
See journal/bug-spark-deaths-used-up-a-stages-attempts.md.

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
    rows = table.repartition(13, "id").select(gated("id").alias("x")).repartition(2, "x").collect()
    report(sorted(row[0] for row in rows) == list(range(4000)))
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
        kills = 0
        with Job(pool, {"spark.cores.max": 1, **service}, PROGRAM, plugin=not PLAIN, workers=1) as job:
            for part in 1, 3, 5, 7, 9, 11:
                waits = pool.dir / f"waits{part}"
                is_due = until(lambda it=waits: it.exists() or job.process.poll() is not None, 150)
                assert is_due, pool.log("spark")[-2000:]
                if not waits.exists():
                    break
                (executor,) = job.executors().values()
                os.kill(executor, signal.SIGKILL)
                kills += 1
                (pool.dir / f"go{part}").touch()
            found = job.report()
    return found is not True, f"after {kills} kills, whether the query gave each id once: {found}"


main(body)
