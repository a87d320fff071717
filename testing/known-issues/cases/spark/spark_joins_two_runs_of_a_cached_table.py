"""After one executor's death, a Spark SQL join silently loses rows that it keeps without the plug-in.

Promise (integrations/spark/README.md): "Jobs need no change", and "It never gives a wrong row."

Symptom: a table gets a random token for each row, and is cached so that the tokens stay. A query joins it with
itself on that token. The executor is killed while one map task of the join still runs. The query ends without an
error, and a quarter of its rows are missing. Plain Spark gives all rows after the same kill (--plain).
The pool has ample room and no fault, and all settings are the defaults.

Cause: Spark runs a map task where its cached partition is. So it normally loses both together, and makes both sides
of the join again from one new run of that partition. The plug-in tells Spark that outputs outlive their executor
(`supportsReliableStorage` in KeelringShuffleDataIO.scala). One side therefore keeps the tokens of the first run, and
the other gets those of the second. No finished map task is repeated, so `Reruns` has nothing to compare.

--control leaves the kill out.
"""

import os
import signal
import sys

from _pool import CONTROL, Pool, main, until
from _spark import Job

PROGRAM = '''
import threading
spark = start("local-cluster[1,2,1024]")

@F.udf("long")
def gated(id):
    while id == 3999 and not os.path.exists(DIR + "/go"):
        open(DIR + "/waits", "w").close()
        time.sleep(0.1)
    return id

def note_progress():
    """Says when the held task is the only one that has not finished."""
    while sum(map(bool, sum(list(places(spark).values())[earlier:], []))) < 7:
        time.sleep(0.2)
    open(DIR + "/ready", "w").close()

table = spark.range(0, 4000, 1, 4).selectExpr("id", "reflect('java.util.UUID', 'randomUUID') as token").cache()
table.write.format("noop").mode("append").save()
earlier = len(places(spark))
threading.Thread(target=note_progress, daemon=True).start()
left, right = table.select("token", "id"), table.select("token", gated("id").alias("other"))
try:
    report(len(left.hint("merge").join(right, "token").collect()))
except Exception as error:
    report(reason(error))
'''


def body() -> tuple[bool, str]:
    with Pool(2, "64MiB") as pool:
        pool.start(("--seats", 64))
        with Job(pool, {}, PROGRAM, plugin="--plain" not in sys.argv) as job:
            assert until(lambda: all((pool.dir / it).exists() for it in ("waits", "ready")), 120), pool.log("spark")[
                -2000:
            ]
            if not CONTROL:
                (executor,) = job.executors().values()
                os.kill(executor, signal.SIGKILL)
            (pool.dir / "go").touch()
            found = job.report()
    if isinstance(found, str):
        assert "other rows" in found, found
        return False, "the query was refused, and gave no rows"
    return found != 4000, f"the join gave {found} of 4000 rows, with no error"


main(body)
