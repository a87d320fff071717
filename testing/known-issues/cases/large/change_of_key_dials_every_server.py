"""Promise: a client of a large pool uses only a few servers (docs/homes.md), also during a change of key.

Trigger: a new key reaches the pool file of four clients, in a pool of 48 servers.
See journal/bug-new-key-dialled-every-server.md.

With --control the key stays.
"""

import time

import _pool
from _pool import Job, Pool, each

SERVERS, CLIENTS = 48, 4


def test(control: bool) -> tuple[bool, str]:
    pool = Pool(SERVERS, 1, "8MiB", ("--seats", 16))
    jobs = [Job(pool) for _ in range(CLIENTS)]
    each(jobs, "len(held := (client := keelring.Client(pool)).grab(8, timeout=30))")
    time.sleep(5)
    before = pool.net.dials("c")
    if not control:
        pool.must("key", "add")
        pool.run("key", "retire", "--wait-s", 20)
    time.sleep(5)
    dials = (pool.net.dials("c") - before) // CLIENTS
    return dials > SERVERS // 2, f"each client made {dials} dials in a pool of {SERVERS} servers"


_pool.main(test)
