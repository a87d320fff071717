"""Promise: if a repeated map task gives other rows, and its earlier output "has already gone into a result or a cached
partition, the job fails". The plug-in "never gives a wrong row" (integrations/spark/README.md).

Symptom: a program has Spark drop each query's shuffles when the query ends, which spares the pool. That is
`spark.sql.classic.shuffleDependency.fileCleanup.enabled`. It shuffles by a random key, and caches the rows. Later an
executor ends, and takes half of the cache along. The next action succeeds, has some rows twice, and lacks others.

Cause: `Driver.removeShuffle` calls `Reruns.drop`, which forgets the shuffle's sums and its readers. Spark runs the
dropped shuffle again under the same number, and `Reruns.judge` admits that run as a first one. It never asks
`isCached`.

The control does not have that setting, and its servers lose their memory instead. The job then fails, as promised.
With `--spark-alone` there is no plug-in. Spark then mixes the runs too, so the plug-in lacks a guard that it promises.
"""

import sys

from _pool import CONTROL, Pool, main
from _spark import spark

JOB = """
spark.conf.set("spark.sql.classic.shuffleDependency.fileCleanup.enabled", str(ARGS).lower())
while len((executors := sc._jsc.sc().getExecutorIds().mkString(" ").split())) < 2: time.sleep(0.2)
table = spark.range(0, 8000, 1, 4).repartition(4, F.expr("reflect('java.lang.Math', 'random')"))
rows = table.rdd.map(lambda it: it.id).cache()
assert sorted(rows.collect()) == list(range(8000))
assert len(table.collect()) == 8000
time.sleep(2)
if not ARGS:
    have("wipe 0"), have("wipe 1")
sc._jsc.sc().killAndReplaceExecutor(executors[0]), time.sleep(10)
try:
    again = rows.collect()
    repeated, missing = len(again) - len(set(again)), 8000 - len(set(again))
    say(f"succeeded with {len(again)} rows, of which {repeated} are repeated and {missing} are missing")
except Exception as error:
    say("failed:", cause(error))
spark.stop()
"""


def body() -> tuple[bool, str]:
    with Pool(2, "64MiB") as pool:
        pool.start(("--seats", 64))
        settings = {"spark.master": "local-cluster[2,1,1024]"}
        said = spark(
            pool, JOB, "--spark-alone" not in sys.argv, settings, not CONTROL, {"wipe": lambda n: pool.wipe(int(n))}
        )
        assert said, pool.spark_log[-2000:]
        return said[0].startswith("succeeded") and not said[0].endswith(
            " 0 are repeated and 0 are missing"
        ), f"the second reading of 8,000 ids {said[0]}"


main(body)
