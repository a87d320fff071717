"""Promise: the plug-in "never gives a wrong row" (integrations/spark/README.md).

Symptom: a table has a random token in each row, and is cached so that the tokens stay. The program collects them,
and the executor ends. A query for those tokens then finds none, with no error. Spark does so without the plug-in too.

Cause: the cache is made again with other tokens. No map task is repeated, so the plug-in has nothing to compare.
Control: the executor lives.
"""

from _pool import CONTROL, Pool, main
from _spark import spark

JOB = """
table = spark.range(0, 40, 1, 2).selectExpr("reflect('java.util.UUID', 'randomUUID') as token").cache()
tokens = [it.token for it in table.collect()]
if ARGS:
    executors = lambda: sc._jsc.sc().getExecutorIds().mkString(" ").split()
    sc._jsc.sc().killAndReplaceExecutor(first := executors()[0])
    while executors() in ([], [first]): time.sleep(0.2)
try:
    say("found", table.where(F.col("token").isin(tokens)).count())
except Exception as error:
    say("failed:", cause(error))
spark.stop()
"""


def body() -> tuple[bool, str]:
    with Pool(2, "64MiB") as pool:
        pool.start(("--seats", 64))
        said = spark(pool, JOB, settings={"spark.master": "local-cluster[1,1,1024]"}, args=not CONTROL)
        assert said, pool.spark_log[-2000:]
        return said[0].startswith("found") and said[0] != "found 40", f"a query for the table's 40 tokens {said[0]}"


main(body)
