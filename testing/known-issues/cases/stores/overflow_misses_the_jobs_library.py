"""Promise: the overflow needs its store's library "as for any data of the job".

Trigger: the plug-in is in `extraClassPath`, as the guide demands for Spark 3.5, and the store's library comes by
`--packages` or `spark.jars`. See journal/bug-spark-overflow-client.md.

The control puts the plug-in into `spark.jars` too, which only Spark 4 allows.
"""

import re

import _pool
import _spark
import _store

JOB = """
spark = start("local-cluster[1,1,1024]")
rows = spark.range(0, 40000, 1, 4).repartition(2)
rows.write.csv(f"store://bucket{DIR}/result")
report(newest_places(spark))
input()
"""


def test() -> tuple[bool, str]:
    with _pool.Pool(1, "32MiB") as pool:
        _store.full_pool(pool)
        store, settings = _store.build_store(pool)
        settings |= {
            "spark.hadoop.fs.store.key": "secret",
            "spark.keelring.overflow": f"store://bucket{pool.dir}/shuffles",
        }
        settings |= {
            "spark.cleaner.referenceTracking": "false",
            "spark.sql.classic.shuffleDependency.fileCleanup.enabled": "false",
        }
        if _pool.CONTROL:
            settings["spark.jars"] = f"{_spark.JAR},{store}"
        else:
            settings |= _store.on_class_path(_spark.JAR) | {"spark.jars": store}
        with _store.Job(pool, settings, JOB) as job:
            where = job.report()
            why = re.search(r"ClassNotFoundException.*", job.executors_said())
        local = sum(not it.startswith("keelring") for it in where)
        assert local or "keelring-overflow" in where, where
        return local > 0, f"the job wrote to the store, and {local} of {len(where)} outputs stayed on the executor" + (
            f": {why[0]}" if why else ""
        )


_pool.main(test)
