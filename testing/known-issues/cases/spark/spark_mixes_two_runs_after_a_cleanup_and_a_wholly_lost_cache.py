"""After an early clean-up, a whole cache is lost in the middle of a job, and one `collect` has rows of two runs of a
shuffle.

Promise (integrations/spark/README.md): if a repeated map task gives other rows, and its earlier output "has already
gone into a result ... the job fails", and "It never gives a wrong row". Only the results "of earlier jobs" are excused.

Symptom: as in situations/spark_mixes_two_runs_after_eager_cleanup, but the executor has all the cached blocks, and dies
when half of a job's result tasks have ended. The job succeeds, repeats some ids and lacks others.

Cause: `Reruns.keepApart` lets a cache pass that has no block left. For a result it then looks only at `old.readers`.
The job's finished tasks got their rows from the cache and made no claim, and `old.madeFromCache(None)` is never asked.

--control has no early clean-up. --plain has no plug-in.
"""

import os
import signal
import sys

from _pool import CONTROL, Pool, main, until
from _spark import Job

PROGRAM = """
spark = start("local-cluster[1,1,1024]")
table = spark.range(0, 8000, 1, 4).repartition(4, F.expr("reflect('java.lang.Math', 'random')"))
rows = table.rdd.map(lambda it: it.id).cache()
assert sorted(rows.collect()) == list(range(8000))
assert len(table.collect()) == 8000
time.sleep(2)

def gated(part, ids):
    while part == 2 and not os.path.exists(DIR + "/go"):
        open(DIR + "/waits", "w").close()
        time.sleep(0.1)
    return ids

try:
    again = rows.mapPartitionsWithIndex(gated).collect()
    report((len(again) - len(set(again)), 8000 - len(set(again))))
except Exception as error:
    report(str(error))
"""


def body() -> tuple[bool, str]:
    with Pool(2, "64MiB") as pool:
        pool.start(("--seats", 64, "--lease-s", 30))
        settings = {"spark.sql.classic.shuffleDependency.fileCleanup.enabled": str(not CONTROL).lower()}
        with Job(pool, settings, PROGRAM, plugin="--plain" not in sys.argv) as job:
            assert until((pool.dir / "waits").exists, 200), pool.log("spark")[-2000:]
            (executor,) = job.executors().values()
            os.kill(executor, signal.SIGKILL)
            (pool.dir / "go").touch()
            found = job.report()
    if isinstance(found, str):
        assert "gave other rows" in found, found
        return False, "the job was refused, and gave no rows"
    return any(found), f"of 8,000 ids, {found[0]} are repeated and {found[1]} are missing, with no error"


main(body)
