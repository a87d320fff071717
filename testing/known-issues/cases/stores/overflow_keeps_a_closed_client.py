"""Promise (integrations/spark/README.md): jobs need no change, and the overflow's files go when their application ends.

Trigger: a job calls Hadoop's `FileSystem.closeAll()`, as jobs do to make new credentials count. The store refuses
requests once it is closed, as S3A and HDFS do. See journal/bug-spark-job-closed-the-overflows-client.md.

--control leaves that call out.
"""

import _pool
import _spark
import _store

_store.STORE = (
    _store.STORE.replace('note("closed");', 'note("closed"); isClosed = true;')
    .replace("note(verb);", 'note(verb); if (isClosed) throw new IOException("FileSystem is closed!");')
    .replace(
        "private String key;",
        """private String key;
    private volatile boolean isClosed;
    @Override public boolean delete(Path path, boolean all) throws IOException {
        request("delete", path);
        return super.delete(path, all);
    }""",
    )
)

JOB = (
    f"CONTROL = {_pool.CONTROL}"
    + """
spark = start("local[2]")
rows = spark.sparkContext.parallelize(range(4000), 2).map(lambda x: (x, os.urandom(8))).partitionBy(2)
first = sorted(rows.collect())
report(newest_places(spark))
if not CONTROL:
    spark.sparkContext._jvm.org.apache.hadoop.fs.FileSystem.closeAll()
try:
    found = sorted(rows.collect()) == first
except Exception as error:
    found = reason(error)[-250:]
spark.stop()
report(found)
"""
)


def test() -> tuple[bool, str]:
    with _pool.Pool(1, "32MiB") as pool:
        _store.full_pool(pool)
        store, settings = _store.build_store(pool)
        settings |= _store.on_class_path(_spark.JAR, store) | {
            "spark.hadoop.fs.store.key": "secret",
            "spark.keelring.overflow": f"store://bucket{pool.dir}/shuffles",
        }
        with _store.Job(pool, settings, JOB) as job:
            where = job.report()
            assert "keelring-overflow" in where, where
            found = job.report()
        left = sum(it.is_file() for it in (pool.dir / "shuffles").rglob("*"))
        return found is not True or left > 0, f"{left} files outlived the application; the second action: {found}"


_pool.main(test)
