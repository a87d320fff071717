"""An application's rows do not outlast it, as its pages in the pool do not.

Symptom: a driver is killed, and its outputs stay on the overflow path for good. The next application that uses the
path leaves them there, although their group has ended.

Cause: only the driver itself deletes them.

With --control the first driver stops in good order.
"""

import time

import _pool
import _spark
import _store

JOB = """
spark = start("local[2]")
time.sleep(4)
kept = spark.range(0, 40000, 1, 4).repartition(2)._jdf.queryExecution().toRdd()
kept.count()
pause(newest_places(spark))
spark.stop()
report("stopped")
"""


def test() -> tuple[bool, str]:
    with _pool.Pool(1, "32MiB") as pool:
        _store.full_pool(pool)
        path = pool.dir / "shuffles"
        settings = {
            "spark.jars": _spark.JAR,
            "spark.keelring.overflow": f"file://{path}",
            "spark.keelring.keepTime": "4s",
        }
        for is_killed in not _pool.CONTROL, False:
            with _store.Job(pool, settings, JOB) as job:
                assert "keelring-overflow" in (where := job.report()), where
                if not is_killed:
                    job.go_on()
                    job.report()
            time.sleep(15 * is_killed)
        left = sum(it.is_file() for it in path.rglob("*"))
        return left > 0, f"after the next application's end, {left} files are left on the overflow path"


_pool.main(test)
