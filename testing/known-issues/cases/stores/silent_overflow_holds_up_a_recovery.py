"""Promise: when a server stays silent for `spark.keelring.readTimeout`, Spark repeats the map tasks of its outputs.

Trigger: a shuffle lies wholly in the pool, and one of its servers dies. An older shuffle has outputs in the overflow,
whose store does not answer just now. See journal/bug-spark-silent-overflow.md.

In the control the store answers.
"""

import threading
import time

import _pool
import _spark
import _store

JOB = """
spark = start("local[2]")
time.sleep(4)
def shuffle():
    return spark.range(0, 400000, 1, 8).repartition(4)._jdf.queryExecution().toRdd()
older = shuffle()
older.count()
report(newest_places(spark))
input()
newer = shuffle()
newer.count()
report(newest_places(spark))
input()
report(newer.count())
"""
PATIENCE_S = 75


def test() -> tuple[bool, str]:
    with _pool.Pool(3, "64MiB") as pool:
        _store.full_pool(pool)
        store, settings = _store.build_store(pool)
        settings |= _store.on_class_path(_spark.JAR, store) | {"spark.keelring.readTimeout": "3s"}
        settings |= {
            "spark.hadoop.fs.store.key": "secret",
            "spark.keelring.overflow": f"store://bucket{pool.dir}/shuffles",
        }
        with _store.Job(pool, settings, JOB) as job:
            assert "keelring-overflow" in (where := job.report()), where
            pool.run("limit", "1GiB", "--client", "spark-*", check=True)
            time.sleep(6)
            job.go_on()
            where = job.report()
            assert all(it.startswith("keelring-server-") for it in where), where
            pool.nodes[int(where[0].rsplit("-", 1)[1])].kill()
            silent = pool.dir / "silent"
            if not _pool.CONTROL:
                silent.touch()
            heal = threading.Timer(PATIENCE_S, lambda: silent.unlink(missing_ok=True))
            heal.start()
            began = time.monotonic()
            job.go_on()
            assert job.report() == 400000
            took = time.monotonic() - began
            heal.cancel()
        return took > PATIENCE_S - 5, f"with a read timeout of 3 s, the job took {took:.0f} s" + (
            "" if _pool.CONTROL else f"; the store was silent for {PATIENCE_S} s"
        )


_pool.main(test)
