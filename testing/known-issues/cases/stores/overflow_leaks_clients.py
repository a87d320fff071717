"""Promise: an application that overflows keeps a bounded number of its store's clients open.

Trigger: `fs.s3a.impl.disable.cache=true`, or the same for another scheme.
See journal/bug-spark-overflow-client.md.

The control leaves the cache on.
"""

import _pool
import _spark
import _store

JOB = """
spark = start("local[2]")
time.sleep(4)
report(spark.range(0, 400000, 1, 20).repartition(20)._jdf.queryExecution().toRdd().count())
input()
spark.stop()
report("stopped")
input()
"""


def test() -> tuple[bool, str]:
    with _pool.Pool(1, "32MiB") as pool:
        _store.full_pool(pool)
        store, settings = _store.build_store(pool)
        settings |= _store.on_class_path(_spark.JAR, store)
        settings |= {
            "spark.hadoop.fs.store.key": "secret",
            "spark.keelring.overflow": f"store://bucket{pool.dir}/shuffles",
        }
        settings["spark.hadoop.fs.store.impl.disable.cache"] = not _pool.CONTROL
        with _store.Job(pool, settings, JOB) as job:
            job.report()
            made, closed, puts, gets = map(_store.notes(pool).count, ["made", "closed", "put", "get"])
            job.go_on()
            job.report()
            if not _pool.until(lambda: (notes := _store.notes(pool)).count("made") == notes.count("closed"), 60):
                return True, f"the application has stopped, and {made} clients of the store are not all closed"
        assert puts >= 20, puts
        return (
            made - closed > 10,
            f"{puts} writes and {gets} reads made {made} clients of the store, of which {closed} were closed",
        )


_pool.main(test)
