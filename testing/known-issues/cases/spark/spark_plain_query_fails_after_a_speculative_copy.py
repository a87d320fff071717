"""With speculation and `ignoreCorruptFiles`, one slow read fails a Spark query that has nothing random in it.

Promise (integrations/spark/README.md): "Jobs need no change."

Symptom: a GROUP BY reads twelve sound Parquet files. One read hangs, so Spark starts a speculative copy, which wins.
The query then fails with "A map task ran again, and gave other rows". No server and no executor has failed.
Plain Spark gives the right answer (--plain).

Cause: Spark kills the loser by an interrupt. A store's client turns that into an `InterruptedIOException`, and with
`spark.sql.files.ignoreCorruptFiles` the scan then ends as if its rows were over. Spark would discard that task's
output. But `CheckedWriter.check` first tells the driver the sum of its rows, without asking whether the task was
killed. `Reruns.admit` makes that sum the chosen one, and `Reruns.agrees` then refuses the winner's output.

The store here is the local file system, with one read that waits until it is interrupted.
--control leaves that slow read out.
"""

import subprocess
import sys

from _pool import CONTROL, Pool, main
from _spark import PYSPARK, Job

STORE = r"""
import java.io.*;
import java.net.URI;
import org.apache.hadoop.fs.*;
import org.apache.spark.TaskContext;

public class Store extends RawLocalFileSystem {
    @Override public URI getUri() { return URI.create("store:///"); }
    @Override public String getScheme() { return "store"; }

    @Override public FSDataInputStream open(Path path, int size) throws IOException {
        if (TaskContext.get() != null && new File(getConf().get("store.slow")).delete()) {
            try { Thread.sleep(120_000); } catch (InterruptedException e) { throw new InterruptedIOException(); }
        }
        return super.open(path, size);
    }
}
"""

PROGRAM = """
spark = start(MASTER)
spark.range(0, 120_000, 1, 12).write.parquet(DIR + "/table")
table = spark.read.schema("id long").parquet(f"store://{DIR}/table")
if IS_SLOW:
    open(DIR + "/slow", "w").close()
try:
    counts = table.groupBy(F.col("id") % 1000).count().collect()
    report((len(counts), sum(row[1] for row in counts)))
except Exception as error:
    report("gave other rows" in str(error) and "the error that a map task gave other rows" or reason(error))
"""


def body() -> tuple[bool, str]:
    with Pool(2, "64MiB") as pool:
        pool.start(("--seats", 64))
        (pool.dir / "Store.java").write_text(STORE)
        subprocess.run(["javac", "-proc:none", "-cp", f"{PYSPARK}/jars/*", "Store.java"], cwd=pool.dir, check=True)
        settings = {
            "spark.speculation": "true",
            "spark.sql.files.ignoreCorruptFiles": "true",
            "spark.sql.files.maxPartitionBytes": "4m",  # Each file gets a task of its own.
            "spark.executor.memory": "600m",
            "spark.hadoop.fs.store.impl": "Store",
            "spark.hadoop.store.slow": pool.dir / "slow",
            **dict.fromkeys(["spark.driver.extraClassPath", "spark.executor.extraClassPath"], pool.dir),
        }
        with Job(
            pool, settings, f"IS_SLOW = {not CONTROL}\n{PROGRAM}", plugin="--plain" not in sys.argv, workers=2
        ) as job:
            found = job.report()
        assert not (pool.dir / "slow").exists(), "no read was slow"
    return found != (1000, 120_000), f"the query gave {found}"


main(body)
