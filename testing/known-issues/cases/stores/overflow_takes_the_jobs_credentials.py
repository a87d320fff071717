"""Promise: the overflow needs credentials "as for any data of the job", and does not disturb the job's own writes.

Trigger: a job sets its store's key in `sc.hadoopConfiguration`, and writes its result to the bucket that also has the
overflow. See journal/bug-spark-overflow-client.md.

The control leaves `spark.keelring.overflow` out.
"""

import _pool
import _spark
import _store

JOB = """
spark = start("local-cluster[1,1,1024]")
spark.sparkContext._jsc.hadoopConfiguration().set("fs.store.key", "secret")
try:
    spark.range(0, 40000, 1, 2).repartition(2).write.csv(f"store://bucket{DIR}/result")
    report("")
    report(newest_places(spark))
except Exception as error:
    report(next((line.strip() for line in str(error).splitlines() if "403" in line), "?" + str(error)[:2000]))
spark.stop()
"""


def test() -> tuple[bool, str]:
    with _pool.Pool(1, "32MiB") as pool:
        _store.full_pool(pool)
        store, settings = _store.build_store(pool)
        settings |= _store.on_class_path(_spark.JAR, store)
        settings["spark.cleaner.referenceTracking"] = "false"
        settings["spark.sql.classic.shuffleDependency.fileCleanup.enabled"] = "false"
        if not _pool.CONTROL:
            settings["spark.keelring.overflow"] = f"store://bucket{pool.dir}/shuffles"
        with _store.Job(pool, settings, JOB) as job:
            failure = job.report()
            where = [] if failure or _pool.CONTROL else job.report()
        assert not failure.startswith("?"), failure
        if failure:
            return True, "the job's own write failed: " + failure.replace(str(pool.dir), "")[-170:]
        if not all(it.startswith("keelring") for it in where):
            return True, f"the overflow lacked the job's key, so the outputs are at {where}"
        return False, "the job wrote its result"


_pool.main(test)
