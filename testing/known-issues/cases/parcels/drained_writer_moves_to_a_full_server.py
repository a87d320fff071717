"""An error is true: a pool with an empty server is not full.

A `one_server` writer leaves a draining server, while one of the others is nearly full. It must choose one with room for
all its bytes.

Control: no server is nearly full.
"""

import time

import keelring
from _pool import Pool, attempt, main


def trial(control: bool) -> tuple[bool, str]:
    pool = Pool(3, size="64MiB", flags=("--seats", 32))
    client = pool.client(timeout=8)
    group = client.join_group("job")
    if not control:
        group.put(bytes(client.space()["pages"] // 3 * 4096 - (6 << 20)), one_server=True)
    # The writer chooses at random.
    for _ in range(4 if control else 20):
        writer = group.writer(one_server=True)
        writer.write(bytes((12 << 20) + 100))
        time.sleep(1)
        server = max(range(3), key=lambda at: client.stats()["servers"][at]["held"])
        pool.run("server", "drain", server)
        client.next_drain(timeout=5)
        made = attempt(writer.seal)
        if not isinstance(made, keelring.ParcelRef):
            return True, f"beside an empty server, the seal gives {type(made).__name__}"
        client.free_parcels(made)
        pool.run("server", "add", pool.addresses[server])
        time.sleep(1.5)
    return False, "every seal succeeded"


main(trial)
