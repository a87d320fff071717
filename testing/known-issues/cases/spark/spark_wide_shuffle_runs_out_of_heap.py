"""Promise (integrations/spark/README.md): "Jobs need no change", so a task's memory does not grow with its rows.

Trigger: a window over 24 million narrow rows feeds a shuffle with 20,000 partitions, in a heap of 600 MiB. The window
takes the memory of the row buffers, so a frame has only a row or two. See journal/bug-spark-index-filled-the-heap.md.

--control has 200 partitions. --plain has no plug-in.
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
