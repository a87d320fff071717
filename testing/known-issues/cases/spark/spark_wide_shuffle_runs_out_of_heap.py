"""A Spark map task runs out of heap with the plug-in, when it follows a large window and has many partitions.

Promise (integrations/spark/README.md): "Jobs need no change." "A map task gathers up to 32 MiB of rows, as far as
Spark grants that memory. It keeps only 2 MiB once another of its operators needs the memory."

Symptom: a window over 24 million narrow rows feeds a shuffle with 20,000 partitions, in a heap of 600 MiB.
The JVM fails with an OutOfMemoryError in the plug-in's `Index`. Plain Spark spills, and gives the answer (--plain).

Cause: once another operator has needed memory, `RowBuffers` has 2 MiB for the rest of the task, and sends every buffer
when that is used up. A buffer takes at least 256 bytes, so with over 8,192 partitions a frame has only a row or two.
`Index` keeps 8 to 24 bytes for each frame, and 12 more when it is written. That grows with the number of rows, is not
asked of Spark, and cannot be spilled.

--control has 200 partitions.
"""

import sys

from _pool import CONTROL, Pool, main
from _spark import Job

PROGRAM = """
spark = start("local[1]")
rows = spark.range(0, 24_000_000, 1, 1).selectExpr("id", "sign(id div 1000000) as part")
rows = rows.selectExpr("id", "count(*) over (partition by part) as size").repartition("id")
try:
    report(tuple(rows.selectExpr("count(id)", "max(size)").first()))
except Exception as error:
    report(type(error).__name__)
"""


def body() -> tuple[bool, str]:
    with Pool(1, "2GiB") as pool:
        pool.start(("--seats", 64, "--lease-s", 60))
        settings = {
            "spark.sql.shuffle.partitions": 200 if CONTROL else 20_000,
            "spark.driver.memory": "600m",
            "spark.driver.extraJavaOptions": "",
        }
        with Job(pool, settings, PROGRAM, plugin="--plain" not in sys.argv) as job:
            found = job.report()
        said = pool.log("spark")
    if "OutOfMemoryError" in said:
        lines = said[said.index("OutOfMemoryError") :].splitlines()
        return True, f"{lines[0]}, {next((it.strip() for it in lines if 'keelring' in it), '')}"
    assert not isinstance(found, str), said[-2000:]
    return found != (24_000_000, 23_000_000), f"the query gave {found}"


main(body)
