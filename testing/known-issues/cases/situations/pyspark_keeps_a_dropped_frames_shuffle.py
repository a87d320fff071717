"""Promise: an idle application gives a finished shuffle back to a pool that is short (integrations/spark/README.md).

Symptom: a PySpark program fills most of the pool with one query's shuffle, and drops the DataFrame. The shuffle is
still in the pool 30 s later.

Cause: Python frees the DataFrame's Java objects only when it collects its garbage, which an idle program never does.
Control: the program calls `gc.collect()`.
"""

from _pool import CONTROL, Pool, main
from _spark import spark

JOB = """
spark.conf.set("spark.sql.classic.shuffleDependency.fileCleanup.enabled", "false")
table = spark.range(0, 380_000, 1, 16).selectExpr("id", NOISE).repartition(2, "id").selectExpr("max(noise)")
table.collect()
have("count before")
del table
if ARGS:
    gc.collect()
time.sleep(30)
have("count after")
spark.stop()
"""


def body() -> tuple[bool, str]:
    with Pool(2, "64MiB") as pool:
        pool.start(("--seats", 64))
        sealed = {}

        def count(when: str) -> None:
            sealed[when] = sum(it["sealed"] for it in pool.status()["servers"])

        spark(pool, JOB, settings={"spark.shuffle.compress": "false"}, args=CONTROL, deeds={"count": count})
        assert len(sealed) == 2 and sealed["before"] > 20_000, (sealed, pool.spark_log[-2000:])
        return sealed["after"] > 10_000, f"the dropped shuffle still has {sealed['after']} of {sealed['before']} pages"


main(body)
