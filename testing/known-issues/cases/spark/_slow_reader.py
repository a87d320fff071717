"""A cache loses all its blocks while a task that has read one is still running.

A shuffle with random placement is cached on one executor, and cleaned up. A task on a second executor has fetched its
cached block when the first executor dies. The other partition then comes of a new run of the shuffle.
"""

import os
import signal

from _pool import CONTROL, Pool, until
from _spark import Job

PROGRAM = """
import glob, threading
spark = start("local-cluster[2,1,1024]")
sc = spark.sparkContext
def wait(name):
    while not glob.glob(f"{DIR}/{name}"):
        time.sleep(0.1)
def touch(name):
    open(f"{DIR}/{name}", "w").close()
def executor():
    return int(open(f"/proc/{os.getppid()}/stat").read().rsplit(")")[-1].split()[1])
def busy(_):
    touch("busy"), wait("cached")
def slow(rows):
    rows = list(rows)
    touch(f"read-{executor()}"), wait("go")
    return rows

# Another job has one executor, so the other gets all blocks.
(thread := threading.Thread(target=lambda: sc.parallelize([0], 1).foreach(busy))).start()
wait("busy")
rows = sc.parallelize(range(4000), 2).map(lambda x: (os.urandom(1)[0], x)).partitionBy(2).cache()
assert rows.count() == 4000
(holder,) = set(rows.mapPartitions(lambda it: [executor() + 0 * len(list(it))]).collect())
touch("cached"), thread.join()
if not CONTROL:
    rows.cleanShuffleDependencies(True)
report(holder)
both = rows.values().mapPartitions(slow)
if IN_UNION:
    both = sc.parallelize(range(-100, 0), 4).map(int).union(both)
try:
    ids = [it for it in both.collect() if it >= 0]
    report((len(ids), len(set(ids))))
except Exception as error:
    report("refused" if "A map task ran again" in str(error) else reason(error))
"""


def run(in_union: bool) -> tuple[bool, str]:
    """In a union, another branch has made results before the lost block is made again."""
    program = f"CONTROL, IN_UNION = {CONTROL}, {in_union}{PROGRAM}"
    with Pool(2, "64MiB") as pool:
        pool.start(("--seats", 64, "--lease-s", 30))
        with Job(pool, {"spark.locality.wait": 0}, program) as job:

            def reads() -> int:
                return len(list(pool.dir.glob("read-*")))

            holder = job.report()
            assert until(lambda: reads() == 2, 100), pool.log("spark")[-2000:]
            assert holder in job.executors().values()
            os.kill(holder, signal.SIGKILL)
            until(lambda: reads() == 3 or job.process.poll() is not None, 100)
            (pool.dir / "go").touch()
            found = job.report()
    if isinstance(found, str):
        assert found == "refused", found
        return False, "the job was refused"
    return found != (4000, 4000), f"of 4000 ids, the result has {found[1]} in {found[0]} rows"
