"""Promise: a read of a pair turns to the other copy after a few milliseconds (docs/parcels.md).

Symptom: 90 of 200 servers are cut off from a reader, which has long noticed that. It reads the same pairs again and
again, all of which have a living copy. Every call sleeps for 0.5 s before it reads those.

Cause: a read queues every first server that is not usable, even one that is known to be down, and gives each 32 of
them 0.25 s (crates/keelring/src/data/parcels/many/batch.rs, `sweep`).

--control cuts only 25 servers.
"""

from _parcels import CLIENT
from _pool import CORES, Job, Pool, main

READER = """
def put_pairs():
    global client, reads
    client, reads = keelring.Client(pool), []
    for _ in range(600):
        with keelring.Client(pool) as writer:
            reads += [(it, 0, 4) for it in writer.join_group("job", keep=3600).put_many([b"rows"] * 4, copies=2)]
def keep_the_readable():
    got = client.read_parcels(reads, return_exceptions=True, timeout=4)
    reads[:] = [read for read, it in zip(reads, got) if it == b"rows"]
"""


def test(control: bool) -> tuple[bool, str]:
    pool, dead = Pool(200, 1, "8MiB", ("--seats", 64)), 25 if control else 90
    job = Job(pool, "c", CLIENT + READER, CORES)
    job("put_pairs()")
    pool.net.cut(["c"], [pool.ip(i) for i in range(dead)])
    job("keep_the_readable()")
    calls = [job("fetch(30)") for _ in range(9)]
    assert all(list(outcomes) == ["ok"] for _, outcomes in calls), calls
    fastest = min(seconds for seconds, _ in calls)
    return fastest > 0.24, f"beside {dead} dead servers, the fastest of nine reads took {fastest} s"


main(test)
