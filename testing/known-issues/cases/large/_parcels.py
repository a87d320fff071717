"""A job's small parcels, spread over a large pool."""

import json

from _pool import CORES, Job, each

CLIENT = """
from collections import Counter
def put(writers, count):
    made = []
    for _ in range(writers):
        with keelring.Client(pool) as client:
            made += client.join_group("job", keep=3600).put_many([b"rows"] * count)
    return [str(it) for it in made]
def begin(file):
    global client, reads
    client, reads = keelring.Client(pool), [(keelring.ParcelRef(it), 0, 4) for it in json.load(open(file))]
def fetch(timeout):
    began = now()
    got = client.read_parcels(reads, return_exceptions=True, timeout=timeout)
    return round(now() - began, 1), Counter("ok" if it == b"rows" else type(it).__name__ for it in got)
"""


def spread(pool, count):
    """Has as many writers as there are servers put so many parcels each. Gives the file of their references."""
    writers = [Job(pool, "c", CLIENT, CORES) for _ in range(8)]
    made = sum(each(writers, f"put({pool.servers // 8}, {count})"), [])
    with open(file := pool.mem + "/references", "w") as out:
        json.dump(made, out)
    return file


def reader(pool, file, cores=None):
    job = Job(pool, "c", CLIENT, cores)
    job(f"begin({file!r})")
    return job
