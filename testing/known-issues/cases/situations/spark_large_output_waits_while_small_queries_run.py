"""Promise: "A task that found no room waits up to 3 s" for the pages of finished shuffles, and its output then goes
to a file. "A full pool is not waited for" (integrations/spark/README.md).

Symptom: one application runs two streams of small queries, as a SQL server or a streaming job does. Beside them it
starts a query with one map output that is larger than any server. That task does not get as far as its file. It keeps
its core, and a whole server's pages, until 3 s happen to pass in which no small query's shuffle is collected.

Cause: `Pool.withRoom` (Pool.scala) repeats the call while the driver's `makeRoom` is true, and has no deadline of its
own. `Collector.makeRoom` stays true for 3 s after ANY collection that has freed 4 MiB. The waiting task itself asks
for such a collection after each small query, and so renews its own wait.

In the control, the small queries do the same work without their shuffle.
"""

import json

from _pool import CONTROL, Pool, main
from _spark import spark

JOB = """
def query(rows, maps):
    table = spark.range(0, rows, 1, maps).selectExpr("id", NOISE).repartition(2, "id")
    assert table.selectExpr("sum(length(noise))").first()[0] == 256 * rows
is_over, small, took = threading.Event(), [], []
def others():
    while not is_over.is_set():
        hint = "" if ARGS else "/*+ repartition(2, id) */"
        rows = f"select {hint} id, repeat(uuid(), 30) as noise from range(0, 60000, 1, 1)"
        spark.sql(f"select sum(length(noise)) from ({rows})").collect()
        gc.collect()
        small.append(time.time())
def large():
    began = time.time()
    query(900_000, 1)
    took.append(time.time() - began)
large(), large()
alone = took.pop()
took.clear()
streams = [threading.Thread(target=others) for _ in range(2)]
[it.start() for it in streams]
while len(small) < 3: time.sleep(0.1)
# The task may find no room three times, and shares the cores.
allowed = 3 * alone + 3 * 3 + 10
for _ in range(5):
    thread, before = threading.Thread(target=large), len(small)
    thread.start()
    thread.join(60)
    if thread.is_alive() or took[-1] > allowed: break
is_over.set(), [it.join() for it in streams], thread.join(60)
say(json.dumps([round(alone), [round(it) for it in took], len(small) - before, took[-1] > allowed]))
spark.stop()
"""


def body() -> tuple[bool, str]:
    with Pool(servers=6, size="200MiB") as pool:
        pool.start(("--seats", 64))
        said = spark(
            pool,
            JOB,
            settings={"spark.master": "local[4,4]", "spark.shuffle.compress": "false"},
            args=CONTROL,
            timeout=260,
        )
        assert said and "because the pool was full" in pool.spark_log, pool.spark_log[-2000:]
        alone, beside, small, is_late = json.loads(said[0])
        return (
            is_late,
            f"the query that cannot fit took {alone} s alone, and {beside} s beside small queries, of which the last "
            f"try saw {small}",
        )


main(body)
