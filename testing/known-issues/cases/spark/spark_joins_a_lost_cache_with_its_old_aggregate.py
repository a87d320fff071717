"""After one executor's death, a query silently combines new cached rows with an aggregate of the old ones.

Promise (integrations/spark/README.md): "If the rows differ, and a broadcast or a result of a running job or query has
the earlier ones, the job fails", and "It never gives a wrong row."

Symptom: a cached table has random columns. One SQL query joins it with its own GROUP BY, which Spark chooses to
broadcast. The executor is killed in the last stage. The query ends without an error, and no row has found its group.
With --subquery, each row is divided by `(select sum(x) from t)`, and the shares do not add up to 1. All settings are
the defaults.

Cause: `CacheResults` knows only results whose last stage reads the cache. This one came through a shuffle. That
shuffle's outputs are given up, but nobody needs them again, so its record, which does know of the result, is never
judged. The other shuffle's repeats are admitted.

--control leaves the kill out. --plain has no plug-in.
"""

import os
import signal
import sys

from _pool import CONTROL, Pool, main, until
from _spark import Job

SUBQUERY = "--subquery" in sys.argv
PROGRAM = (
    f"SUBQUERY = {SUBQUERY}"
    + """
spark = start("local-cluster[1,2,1024]")

@F.udf("long")
def gated(id):
    while not os.path.exists(DIR + "/go"):
        open(DIR + "/waits", "w").close()
        time.sleep(0.1)
    return id

table = spark.range(0, 4000, 1, 4).selectExpr(
    "id", "reflect('java.util.UUID', 'randomUUID') as token",
    "double(reflect('java.lang.Math', 'random')) as x").cache()
assert table.count() == 4000
table.createTempView("t")
query = ("select id, x / (select sum(x) from t) as share from t" if SUBQUERY else
         "select id, coalesce(n, 0) / 4000 as share from t "
         "left join (select token, count(*) n from t group by token) using (token)")
try:
    rows = spark.sql(query).repartition(2, "id").select(gated("id"), "share").collect()
    report(round(sum(row.share for row in rows), 9))
except Exception as error:
    report(reason(error))
"""
)


def body() -> tuple[bool, str]:
    with Pool(2, "64MiB") as pool:
        pool.start(("--seats", 64, "--lease-s", 30))
        with Job(pool, {}, PROGRAM, plugin="--plain" not in sys.argv) as job:
            assert until((pool.dir / "waits").exists, 200), pool.log("spark")[-2000:]
            if not CONTROL:
                (executor,) = job.executors().values()
                os.kill(executor, signal.SIGKILL)
            (pool.dir / "go").touch()
            found = job.report()
    if isinstance(found, str):
        assert "other rows" in found, found
        return False, "the query was refused, and gave no rows"
    return found != 1, f"the shares of 4000 rows add up to {found}, with no error"


main(body)
