"""Promise: a drain moves parcels while jobs go on, and the places that it uses are kept apart from the clients'.

Trigger: a running job puts a batch, frees it, and puts the next. A larger server with many groups is drained, and the
others have too few places for those. See journal/bug-drain-took-a-running-jobs-places.md.

`--control` leaves the drain out.
"""

import time

import _pool
from _pool import Job, Pool, say

CLIENT = """
client, old = keelring.Client(pool), []
def fill(count):
    old.extend(client.join_group(f"old-{i}", keep=3600) for i in range(count))
    return len([it.put(b"x") for it in old])
def batch():
    made = [group.put(b"rows", copies=2, timeout=5) for _ in range(20)]
    client.free_parcels(*made)
"""


def test(control: bool) -> tuple[bool, str]:
    pool = Pool(3, 1, lambda i: "128MiB" if i == 2 else "6MiB", ("--seats", 16))
    job, other = Job(pool, "c", CLIENT), Job(pool, "c", CLIENT)
    job("bool(group := client.join_group('running', keep=3600))")
    pool.must("server", "drain", 2), time.sleep(2)
    job("batch()")
    pool.until("server", "add", pool.address(2)), time.sleep(2)
    other("fill(1500)")
    if not control:
        pool.must("server", "drain", 2)
    outcomes = []
    for at in range(16):
        if at == 8:
            # The drain lacks room, so it is called off. The frees make slots and pages free.
            pool.until("server", "add", pool.address(2))
            other("client.free_parcels(*[r for it in old[::2] for _, r in it.parcels()])")
        time.sleep(2.5)
        outcomes.append(job.attempt("batch()"))
        say(outcomes[-1], [it["servers"] for it in pool.status()["groups"] if it["name"] == "running"])
    space, failed = job("client.space()"), [it for it in outcomes[10:] if it[0] != "ok"]
    free = f"{space['free']} of {space['pages']} pages free"
    return bool(failed), f"with {free}, {len(failed)} of the last 6 batches failed: {failed[:1]}"


_pool.main(test)
