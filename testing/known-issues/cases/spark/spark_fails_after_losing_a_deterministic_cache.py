"""One executor's death fails a job for good, although the lost cache is deterministic.

Promise (integrations/spark/README.md): "Jobs need no change". For an executor that ends with cached partitions, the job
fails only "if the rows differ, and a broadcast or a result of a running job or query has the earlier ones".

Symptom: a deterministic table is cached. A second table adds a column with the time of loading, is shuffled by id, and
is cached too. One of two executors is killed while nothing runs. Every later query on the second table fails.

Cause: `LostCaches` gives up sound outputs in the pool. The lost block comes back the same, but the map task also stamps
its rows, so its sum differs. `Reruns.judgeUnlike` refuses that, since the outputs have gone into the second cache.

--control leaves the kill out. --plain has no plug-in.
"""

import os
import signal
import sys

from _pool import CONTROL, Pool, main
from _spark import Job

PROGRAM = """
spark = start("local-cluster[2,1,1024]")
while spark.sparkContext._jsc.sc().getExecutorIds().size() < 2:
    time.sleep(0.2)
source = spark.range(0, 4000, 1, 8).cache()
loaded = source.selectExpr("id", "reflect('java.lang.System', 'currentTimeMillis') as loaded_at")
loaded = loaded.repartition(8, "id").cache()
def ids():
    try:
        return sorted(row.id for row in loaded.select("id").collect()) == list(range(4000))
    except Exception as error:
        return reason(error)
assert ids() is True
pause()
time.sleep(3)
report([ids(), ids()])
"""


def body() -> tuple[bool, str]:
    with Pool(2, "64MiB") as pool:
        pool.start(("--seats", 64, "--lease-s", 30))
        with Job(pool, {}, PROGRAM, plugin="--plain" not in sys.argv) as job:
            job.report()
            if not CONTROL:
                os.kill(job.executors()["0"], signal.SIGKILL)
            job.go_on()
            found = job.report()
    return found != [True, True], f"whether two later queries gave each id once: {found}"


main(body)
