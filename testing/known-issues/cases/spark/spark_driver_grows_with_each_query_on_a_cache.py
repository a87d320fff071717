"""With no fault, the driver keeps a record of every shuffle that was ever made from a cached table.

Promise (integrations/spark/README.md): "Jobs need no change". A long-lived application must not grow with each query.

Symptom: a table is shuffled once and cached, and then queried again and again. Spark has dropped all those queries'
shuffles, but the driver still has a `Reruns$Record` for each, with two entries for each of its map tasks.

Cause: `CacheReaders` adds each later shuffle's record to `madeFromCache` of the shuffle behind the cache. Nothing takes
it out when it is forgotten, and `Reruns.empty` leaves its `sums` and `plan.rows`.

--control caches a table that has no shuffle behind it.
"""

import os
import re
import subprocess

from _pool import CONTROL, Pool, main
from _spark import Job

QUERIES, MAPS = int(os.environ.get("QUERIES", 40)), int(os.environ.get("MAPS", 40))
PROGRAM = (
    f"CONTROL, QUERIES, MAPS = {CONTROL}, {QUERIES}, {MAPS}"
    + """
import gc
spark = start("local[2]")
jvm = spark.sparkContext._jvm
table = spark.range(0, 4000, 1, MAPS) if CONTROL else spark.range(0, 4000, 1, 2).repartition(MAPS, "id")
table.cache()
for count in 2, QUERIES, QUERIES:
    for _ in range(count):
        assert table.count() == 4000
    spark.range(1).collect()
    for _ in range(4):
        gc.collect(), time.sleep(1), jvm.System.gc()
    pause((jvm.ProcessHandle.current().pid(), len(places(spark))))
"""
)


def body() -> tuple[bool, str]:
    seen = []
    with Pool(2, "64MiB") as pool:
        pool.start(("--seats", 64, "--lease-s", 30))
        with Job(pool, {}, PROGRAM) as job:
            for _ in range(3):
                pid, shuffles = job.report()
                text = subprocess.run(
                    ["jcmd", str(pid), "GC.class_histogram"], text=True, capture_output=True, check=True
                ).stdout

                def count(name: str, text: str = text) -> int:
                    return sum(map(int, re.findall(rf"(\d+) +\d+ +{re.escape(name)}\s", text)))

                seen.append(
                    (shuffles, count("org.apache.spark.shuffle.keelring.Reruns$Record"), count("java.lang.Long"))
                )
                job.go_on()
    shuffles, records, longs = zip(*seen, strict=True)
    return records[2] - shuffles[2] > QUERIES, (
        f"after 2, {QUERIES + 2} and {2 * QUERIES + 2} queries of {MAPS} map tasks, "
        f"Spark had {shuffles} shuffles, and the plug-in {records} records; the heap had {longs} Longs"
    )


main(body)
