"""A shuffle that overflows gives the same rows as Spark's own, also in a process's second Spark session.

Symptom: in local mode, a program stops its session and starts another, as a notebook or a test suite does. A `GROUP BY`
of the second session then gives some keys twice, with no error. This job has `spark.shuffle.compress=false`.

Cause: `BandCache` belongs to the JVM, and knows a file of the overflow as `SHUFFLE/TASK:LENGTH`. Spark's shuffle and
task ids begin at 0 in each SparkContext. So a file of the same length is read with the index of the earlier session's
file.

The control leaves the first session out.
"""

import _pool
import _spark
import _store

JOB = """
def run(first):
    spark = start("local[2]")
    time.sleep(4)
    rows = spark.range(0, 4000, 1, 4).selectExpr(f"{first} + id % 1000 + 500 * (id div 1000 % 2) as key")
    counts = rows.groupBy("key").count().collect()
    where = newest_places(spark)
    seen = len(counts), len({row[0] for row in counts}), sum(row[1] for row in counts), sorted(set(where))
    spark.stop()
    return seen
"""


def test() -> tuple[bool, str]:
    with _pool.Pool(1, "32MiB") as pool:
        _store.full_pool(pool)
        settings = {
            "spark.jars": _spark.JAR,
            "spark.keelring.overflow": f"file://{pool.dir}/shuffles",
            "spark.shuffle.compress": "false",
            "spark.sql.shuffle.partitions": 8,
            "spark.sql.adaptive.coalescePartitions.enabled": "false",
        }
        with _store.Job(pool, settings, JOB + ("" if _pool.CONTROL else "run(0)\n") + "report(run(77000))") as job:
            rows, keys, total, where = job.report()
        assert "keelring-overflow" in where, where
        return (rows, keys, total) != (
            1500,
            1500,
            4000,
        ), f"GROUP BY gave {rows} rows for {keys} keys of 1500, counting {total} of 4000"


_pool.main(test)
