"""Promise 6: a group's pages are back within 5 s of its end, up to about 100,000 parts. A pool can have 131,072 groups.

Twenty clients make 130,000 groups with the shortest keep time, three quarters of which have one small parcel. All
twenty are then killed. The groups end in slices, so that the wardens keep their leader, and the last slices are late.
On a busy machine, over half of the pages can still be in use after 16 s.

Cause: each warden needs about 5 s of processor time to apply the ends of 130,000 groups.
--control kills the clients a second apart.
"""

import time

import _pool
from _pool import Job, Pool, each, now, say, setting

CLIENT = """
from concurrent.futures import ThreadPoolExecutor
client = keelring.Client(pool)
def fill(count):
    global groups
    def one(i):
        group = client.join_group(f"job-{os.getpid()}-{i}")
        if i % 4:
            group.put(b"rows")
        return group
    groups = list(ThreadPoolExecutor(8).map(one, range(count)))
"""


def test(control: bool) -> tuple[bool, str]:
    count = setting("groups", 130_000)
    pool = Pool(8, setting("wardens", 3), "1GiB")
    jobs = [Job(pool, "c", CLIENT) for _ in range(20)]
    each(jobs, f"fill({count // len(jobs)})")
    say(f"{count} groups are made")
    watcher = Job(pool)

    def used():
        return watcher(
            "(space := (client := keelring.Client(pool)).space(), client.close(), space['pages'] - space['free'])[2]"
        )

    for job in jobs:
        job.process.kill()
        time.sleep(control)
    began = now()
    # The leases take 4 s, the keep times 4 s more, and the pages 5 s. The watcher's own reserve counts as used.
    time.sleep(13)
    while (pages := used()) > count // 2 and now() < began + setting("watch", 60):
        time.sleep(1)
    waited, left = now() - began, len(pool.status()["groups"])
    return (
        waited > 16,
        f"{waited:.0f} s after the last member's death, {left} of {count * 3 // 4} groups with parcels were left, and "
        f"{pages} pages were in use",
    )


_pool.main(test)
