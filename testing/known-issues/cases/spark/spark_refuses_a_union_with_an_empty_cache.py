"""With no fault, a union is refused after an early clean-up, although no cache or result of it has earlier rows.

Promise (the guide): after an early clean-up "the shuffle runs afresh", and a job fails only if it would add the rows
to a cache or a result that has a part of the earlier rows.

Cause: `keepApart` asks `hasBegun(stage)`, which is true once any task has ended, also one of the union's other
branch.

--control leaves the trigger out. --plain has no plug-in.
"""

import sys

from _pool import Pool, main
from _spark import Job

PROGRAM = (
    f"FLAGS = {sys.argv[1:]}"
    + """
spark = start("local-cluster[1,2,1024]")
sc = spark.sparkContext
def gate(value):
    while not os.path.exists(DIR + "/go"):
        open(DIR + "/waits", "w").close()
        time.sleep(0.1)
    return value

rows = sc.parallelize(range(4000), 2).map(lambda x: (x, os.urandom(8))).partitionBy(2).cache()
assert rows.count() == 4000
rows.unpersist(True).cache()
if "--control" not in FLAGS:
    rows.cleanShuffleDependencies(True)
other = sc.parallelize([(x, b"") for x in range(4000, 4100)], 4)
try:
    report(sorted(other.union(rows).keys().collect()) == list(range(4100)))
except Exception as error:
    report(reason(error))
"""
)


def body():
    with Pool(2, "64MiB") as pool:
        pool.start(("--seats", 64, "--lease-s", 30))
        with Job(pool, {}, PROGRAM, plugin="--plain" not in sys.argv) as job:
            found = job.report()
    return found is not True, f"whether the job gave the right rows: {found}"


main(body)
