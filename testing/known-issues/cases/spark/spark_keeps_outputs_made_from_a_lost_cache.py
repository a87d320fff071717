"""Spark loses and repeats rows after one executor's death, when a cached shuffle feeds two stages.

Promise (integrations/spark/README.md): "It never gives a wrong row." If a repeated map task gives other rows,
the map stages that have read its earlier output run again, or the job fails.

Symptom: rows are shuffled by a random key and cached, and one job uses them twice. That first shuffle is too large
for the pool, so it lies in the executor's files. The later, smaller shuffles are in the pool. The executor is
killed during the second use. The job ends without an error, with some ids missing and others twice.
Plain Spark gives the right rows after the same kill (--plain).

Cause: only a task that reads the shuffle itself makes a claim (KeelringShuffleManager.scala, `claim`). The second
stage's tasks read the cache, so `Reruns.judgeUnlike` does not know of them. Its guard for that, `tasks.isCached`,
asks only whether the cache has blocks now, and the executor took them along. So the new run is admitted, the first
stage is rolled back, and the second keeps the outputs that it made from the old run.

--control leaves the kill out.
"""

import os
import signal
import sys

from _pool import CONTROL, Pool, main, until
from _spark import Job

PROGRAM = '''
spark = start("local-cluster[1,1,1024]")
sc = spark.sparkContext

def wide(ids):
    return ((random.SystemRandom().randrange(4), (id, os.urandom(20_000))) for id in ids)

def gated(rows):
    """Holds the third task of whichever stage runs second."""
    time.sleep(1)
    if TaskContext.get().partitionId() == 2:
        if os.path.exists(DIR + "/first"):
            open(DIR + "/waits", "w").close()
            while not os.path.exists(DIR + "/go"):
                time.sleep(0.1)
        open(DIR + "/first", "w").close()
    return rows

ids = sc.parallelize(range(4000), 2).mapPartitions(wide).partitionBy(4, int).map(lambda row: row[1][0]).cache()
def use(name):
    return ids.mapPartitions(gated).map(lambda id: ((name, id), 1)).reduceByKey(lambda a, b: a + b, 2)
try:
    counts = dict(use("a").union(use("b")).collect())
    report((8000 - len(counts), sum(n > 1 for n in counts.values())))
except Exception as error:
    report(reason(error))
'''


def body() -> tuple[bool, str]:
    with Pool(1, "32MiB") as pool:
        pool.start(("--seats", 64))
        with Job(pool, {}, PROGRAM, plugin="--plain" not in sys.argv) as job:
            assert until((pool.dir / "waits").exists, 150), pool.log("spark")[-2000:]
            if not CONTROL:
                (executor,) = job.executors().values()
                os.kill(executor, signal.SIGKILL)
            (pool.dir / "go").touch()
            found = job.report()
    if isinstance(found, str):
        assert "gave other rows" in found, found
        return False, "the job was refused, and gave no rows"
    return found != (0, 0), f"of 8000 keys, {found[0]} are missing and {found[1]} were counted twice, with no error"


main(body)
