"""Promise: the Spark guide says of outputs that miss the pool: "An executor that has such files is not released".

Trigger: the team is at its limit, so the outputs go to the executors' files. The application also sets
`cachedExecutorIdleTimeout`, as shared clusters do so that `cache()` cannot pin executors for ever.
See journal/bug-spark-released-an-executor-with-files.md.

With --control the setting is left out. With --plain Spark runs without the plug-in, and tracks shuffles itself.
"""

import sys

import _spark
from _pool import CONTROL, Pool, main

PROGRAM = """
runs = sc.accumulator(0)
def source(number):
    runs.add(1)
    return [(key, number) for key in range(5000)]
sums = sc.parallelize(range(4), 4).flatMap(source).reduceByKey(lambda a, b: a + b, 4)
sums.count()
before = executors()
time.sleep(25)
after = executors()
sums.count()
print("RESULT", json.dumps([before, after, runs.value]))
"""


def test() -> tuple[bool, str]:
    pool = Pool(servers=2)
    pool.must("limit", 0, "--client", "red/*", "--together")
    settings = {
        "spark.keelring.team": "red",
        "spark.dynamicAllocation.enabled": "true",
        "spark.dynamicAllocation.shuffleTracking.enabled": "false",
        "spark.dynamicAllocation.executorIdleTimeout": "5s",
    }
    if not CONTROL:
        settings["spark.dynamicAllocation.cachedExecutorIdleTimeout"] = "10s"
    if "--plain" in sys.argv:
        settings["spark.shuffle.manager"] = "sort"
        settings["spark.shuffle.sort.io.plugin.class"] = "org.apache.spark.shuffle.sort.io.LocalDiskShuffleDataIO"
        settings["spark.dynamicAllocation.shuffleTracking.enabled"] = "true"
    before, after, runs = _spark.run(pool, PROGRAM, settings)
    return (
        runs > 4,
        f"executors {before} wrote the files, {after} were left after 25 s, and 4 map tasks ran {runs} times",
    )


main(test)
