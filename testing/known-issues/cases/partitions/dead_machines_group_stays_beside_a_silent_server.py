"""Promise 6: a dead job's pages are back within 5 s after its lease and its keep time.

Symptom: one of three servers is down before a job begins, so the job never uses it. The job's machine then falls
silent. Its group keeps its pages for as long as that server stays down.

With --control all servers run.
"""

import time

from _pool import CONTROL, Pool, main


def trial() -> tuple[bool, str]:
    pool = Pool(servers=3, wardens=1, size="32MiB", lease=4)
    if not CONTROL:
        pool.kill("n0")
    job = pool.client("c0", "timeout=10")
    job("g = c.join_group('job', keep=4)")
    job("g.put(b'rows', copies=2)")
    pool.plug("c0", False)
    time.sleep(30)
    pages = sum(it["pages"] for it in pool.status()["groups"] if it["name"] == "job")
    return pages > 0, f"30 s after its machine fell silent, the job's group has {pages} pages"


main(trial)
