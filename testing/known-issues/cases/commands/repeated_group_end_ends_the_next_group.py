"""Promise: a command's advice is safe to follow, and a running job's confirmed parcels are not lost.

Trigger: `keelring group end` runs while one server is down, and the job starts afresh under the same name. The command
must advise no repeat, which would end the new group. See journal/bug-group-end-advised-a-repeat.md.

Control: every server answers.
"""

import time

from _pool import CONTROL, Client, Pool, main


def test() -> tuple[bool, str]:
    pool = Pool(4, size="96MiB")
    first = Client(pool, "first")
    group = first.must("join", "nightly", 600)
    for n in range(20):
        first.must("put", group, f"old{n}", 300_000, 2)
    first.end()
    if not CONTROL:
        pool.stop(pool.nodes[0])
    code, said = pool.tell("group", "end", "nightly", "--yes")

    job = Client(pool, "second")
    group = job.must("join", "nightly", 600)
    parcels = {f"new{n}": job.must("put", group, f"new{n}", 1000, 2) for n in range(10)}
    if not CONTROL:
        pool.start_node(0)
    time.sleep(3)
    is_advised = code != 0 and "run this again" in said
    if is_advised:
        pool.tell("group", "end", "nightly", "--yes")
    right = [job.patiently("read", ref, key)[:2] for key, ref in parcels.items()].count(("OK", "right"))
    return right < 10, f"a repeat was advised: {is_advised}; the next job reads {right} of its 10 pairs"


main(test)
