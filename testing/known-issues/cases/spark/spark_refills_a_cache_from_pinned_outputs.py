"""After one executor's death, two cached tables silently disagree, since a third one, of mere counts, has survived.

Promise (the guide's row on cached partitions): outputs that were made from lost partitions are made again; no wrong
row.

Cause, while outputs waited: `isPinned` keeps the outputs for any surviving cache behind any later shuffle. The wholly
lost second table is refilled from them. The first is then computed anew, and no map task is repeated.

--control leaves the kill out. --nopin leaves the third table out. --plain has no plug-in.
"""

import os
import signal
import sys

from _pool import CONTROL, Pool, main
from _spark import Job

PROGRAM = (
    f"FLAGS = {sys.argv[1:]}"
    + """
spark = start("local-cluster[2,1,1024]")
sc = spark.sparkContext._jsc.sc()
while sc.getExecutorIds().size() < 2:
    time.sleep(0.2)
def blocks():
    time.sleep(2)
    executors = sc.statusStore().executorList(True)
    return {it.id(): it.rddBlocks() for it in map(executors.apply, range(executors.size()))}
first = spark.range(0, 4000, 1, 8).selectExpr("id", "reflect('java.util.UUID', 'randomUUID') as token").cache()
first.count()
before = blocks()
second = first.repartition(1).cache()
second.count()
(holder,) = [name for name, has in blocks().items() if has - before[name]]
if "--nopin" not in FLAGS:
    counts = second.groupBy(F.col("id") % 8).count().persist(pyspark.StorageLevel.MEMORY_AND_DISK_2)
    counts.collect()
pause((holder, before[holder]))
time.sleep(3)
try:
    second.count()
    report(first.join(second, ["id", "token"]).count())
except Exception as error:
    report(reason(error))
"""
)


def body():
    with Pool(2, "64MiB") as pool:
        pool.start(("--seats", 64, "--lease-s", 30))
        with Job(pool, {}, PROGRAM, plugin="--plain" not in sys.argv) as job:
            holder, lost = job.report()
            assert lost
            if not CONTROL:
                os.kill(job.executors()[holder], signal.SIGKILL)
            job.go_on()
            found = job.report()
    return isinstance(
        found, int
    ) and found != 4000, f"the executor had {lost} of 8 partitions, and the join of 4000 rows gave: {found}"


main(body)
