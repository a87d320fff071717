"""Promise (integrations/spark/README.md): a reduce task gives the overflow path up only if that has been silent.

Trigger: the executor is paused for longer than `readTimeout`, while it reads from a sound store that takes 300 ms for
each request. See journal/bug-spark-pause-counted-as-a-silent-overflow.md.

--control pauses for 5 s.
"""

import os
import signal
import time

import _pool
import _spark
import _store

_store.STORE = _store.STORE.replace(
    "note(verb);",
    """note(verb);
        try { for (int i = 0; i < 10; i++) Thread.sleep(30); }
        catch (InterruptedException e) { throw new InterruptedIOException(); }""",
)

JOB = """
spark = start("local-cluster[1,1,1024]")
rows = spark.sparkContext.parallelize(range(4000), 2).map(lambda x: (x, os.urandom(8))).partitionBy(2)
first = sorted(rows.collect())
pause(newest_places(spark))
try:
    report(sorted(rows.collect()) == first)
except Exception as error:
    report(reason(error)[-250:])
"""


def test() -> tuple[bool, str]:
    with _pool.Pool(1, "32MiB") as pool:
        pool.start(("--seats", 64, "--lease-s", 30))
        pool.run("limit", "4KiB", "--client", "spark-*", check=True)
        store, settings = _store.build_store(pool)
        settings |= _store.on_class_path(_spark.JAR, store) | {
            "spark.hadoop.fs.store.key": "secret",
            "spark.keelring.overflow": f"store://bucket{pool.dir}/shuffles",
        }
        with _store.Job(pool, settings, JOB) as job:
            where = job.report()
            assert "keelring-overflow" in where, where
            (executor,), gets = job.executors().values(), _store.notes(pool).count("get")
            job.go_on()
            assert _pool.until(lambda: _store.notes(pool).count("get") > gets, 150, 0.005)
            os.kill(executor, signal.SIGSTOP)
            time.sleep(5 if _pool.CONTROL else 17)
            os.kill(executor, signal.SIGCONT)
            found = job.report()
        return found is not True, f"whether the second action gave the same rows: {found}"


_pool.main(test)
