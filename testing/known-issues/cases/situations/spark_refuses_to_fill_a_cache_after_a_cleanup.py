"""Promise: jobs need no change (integrations/spark/README.md).

Symptom: a program has Spark drop each query's shuffles when the query ends. It shuffles by a random key, and caches
one partition of the result. After another query on that table, the job that would cache the rest fails, with no fault.

Cause: the dropped shuffle runs again with other rows, and the plug-in refuses to mix the two runs in one cache
(journal/bug-spark-clean-up-forgot-the-sums.md).
Control: Spark keeps the shuffle.
"""

from _pool import CONTROL, Pool, main
from _spark import spark

JOB = """
spark.conf.set("spark.sql.classic.shuffleDependency.fileCleanup.enabled", str(ARGS).lower())
table = spark.range(0, 8000, 1, 2).repartition(2, F.expr("reflect('java.lang.Math', 'random')"))
rows = table.rdd.map(lambda it: it.id).cache()
rows.first()
assert len(table.collect()) == 8000
time.sleep(2)
try:
    say("succeeded" if sorted(rows.collect()) == list(range(8000)) else "gave wrong rows")
except Exception as error:
    say("failed:", cause(error))
spark.stop()
"""


def body() -> tuple[bool, str]:
    with Pool(2, "64MiB") as pool:
        pool.start(("--seats", 64))
        said = spark(pool, JOB, args=not CONTROL)
        assert said, pool.spark_log[-2000:]
        return said[0] != "succeeded", f"the job that completes the cache {said[0]}"


main(body)
