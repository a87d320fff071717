"""Promise: if a server loses its memory, "Spark repeats the map tasks whose outputs were on that server"
(integrations/spark/README.md), and the job goes on. The guide has no limit on barrier stages.

Symptom: a job joins the shuffle of a barrier stage with an ordinary shuffle. A server loses its memory, and the job
hangs for good. Only the barrier stage's tasks whose outputs were on that server run again, and they wait at
`barrier()` for the others, which never start.

Cause: the driver's answer to `ReadFailed` (KeelringShuffleDataIO.scala) removes the server's outputs from EVERY
shuffle. Spark gives a barrier stage up as a whole only if the failed fetch names that very shuffle, and here it names
the ordinary one.

The control loses no server. With `--barrier-first` the failed fetch is of the barrier stage's shuffle, which holds.
With `--spark-alone` there is no plug-in, and one of three executors is killed instead. That hangs too, so the flaw
is Spark's own, and the plug-in brings it to the loss of a server.
"""

import sys

from _pool import CONTROL, Pool, main
from _spark import spark

ALONE = "--spark-alone" in sys.argv
JOB = """
from pyspark import BarrierTaskContext
def together(rows):
    BarrierTaskContext.get().barrier()
    return [(row, row) for row in rows]
sc.parallelize(range(60), 6).map(lambda it: (it, time.sleep(0.2))).partitionBy(2).count()
plain = sc.parallelize(range(6000), 6).map(lambda it: (it, it)).partitionBy(2)
barred = sc.parallelize(range(6000), 6).barrier().mapPartitions(together).partitionBy(2)
assert plain.count() == barred.count() == 6000
*_, of_plain, of_barred = places().values()
lost = next(it for it in of_barred if it in of_plain)
assert set(of_barred) != {lost}, places()
if ARGS["lose"] and ARGS["alone"]:
    sc._jsc.sc().killAndReplaceExecutor(lost), time.sleep(10)
elif ARGS["lose"]:
    have("wipe " + lost[-1])
got = []
def count():
    try: got.append((barred.join(plain, 2) if ARGS["barrier_first"] else plain.join(barred, 2)).count())
    except Exception as error: got.append(cause(error))
thread = threading.Thread(target=count, daemon=True)
thread.start()
thread.join(60)
tracker = sc.statusTracker()
running = [tracker.getStageInfo(it).numActiveTasks for it in tracker.getActiveStageIds()]
say(f"gave {got[0]}" if got else f"still hung after 60 s, with {running} of the barrier stage's 6 tasks running")
os._exit(1)
"""


def body() -> tuple[bool, str]:
    with Pool(3, "64MiB") as pool:
        pool.start(("--seats", 64))
        args = {"lose": not CONTROL, "alone": ALONE, "barrier_first": "--barrier-first" in sys.argv}
        settings = {"spark.master": "local-cluster[3,2,1024]" if ALONE else "local[6,4]"}
        said = spark(pool, JOB, not ALONE, settings, args, {"wipe": lambda n: pool.wipe(int(n))})
        assert said, pool.spark_log[-2000:]
        return said[0] != "gave 6000", f"the join {said[0]}"


main(body)
