"""Promise: jobs need no change, and the loss of a server costs only time (integrations/spark/README.md).

Symptom: a table is shuffled by a random key, and collected. The pool's servers lose their memory, and the next
`collect` fails. Spark alone has no such servers to lose, and would finish.

Cause: the repeated map tasks give other rows, and the earlier ones have gone into a result.
Control: the key has a seed.
"""

from _pool import CONTROL, Pool, main
from _spark import spark

JOB = """
spark.conf.set("spark.sql.classic.shuffleDependency.fileCleanup.enabled", "false")
table = spark.range(0, 8000, 1, 2).repartition(2, F.expr(ARGS))
assert len(table.collect()) == 8000
have("wipe 0"), have("wipe 1")
try:
    assert sorted(it.id for it in table.collect()) == list(range(8000))
    say("succeeded")
except Exception as error:
    say("failed:", cause(error))
spark.stop()
"""


def body() -> tuple[bool, str]:
    with Pool(2, "64MiB") as pool:
        pool.start(("--seats", 64))
        key = "rand(1)" if CONTROL else "reflect('java.lang.Math', 'random')"
        said = spark(pool, JOB, args=key, deeds={"wipe": lambda n: pool.wipe(int(n))})
        assert said, pool.spark_log[-2000:]
        return said[0] != "succeeded", f"the second collect {said[0]}"


main(body)
