"""Promise: "Jobs need no change" (integrations/spark/README.md). So a driver that runs for weeks without the plug-in
does so with it.

Trigger: an application keeps one shuffle, and reads it again and again.
See journal/bug-spark-driver-kept-every-reader.md.

The control makes a new shuffle for each job, and lets go of the old one.
"""

from _pool import CONTROL, Pool, main
from _spark import spark

JOB = """
import re, subprocess
def shuffle(): return spark.range(0, 5000, 1, 2).repartition(500, "id")._jdf.queryExecution().toRdd()
def census():
    for _ in range(2):
        gc.collect(), time.sleep(3)
        line = ["jcmd", str(sc._gateway.proc.pid), "GC.class_histogram"]
        table = subprocess.run(line, capture_output=True, text=True).stdout
    assert "Total" in table, table
    return sum(int(it) for it in re.findall(r"(?m)^ *\\d+: +(\\d+) +\\d+ +org.apache.spark.shuffle.keelring", table))
kept = shuffle()
kept.count()
before = census()
for _ in range(30):
    assert (shuffle() if ARGS else kept).count() == 5000
say(census() - before)
spark.stop()
"""


def body() -> tuple[bool, str]:
    with Pool(2, "64MiB") as pool:
        pool.start(("--seats", 64))
        said = spark(pool, JOB, args=CONTROL)
        assert said, pool.spark_log[-2000:]
        return int(
            said[0]
        ) > 3000, f"after 15,000 more reduce tasks, the driver had {said[0]} more live objects of the plug-in's classes"


main(body)
