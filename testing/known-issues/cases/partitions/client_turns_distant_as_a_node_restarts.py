"""Promise 2: a node's restart costs no running client its pages.

Trigger: a client does not reach the warden. Its link to the server grows to 400 ms just as the node begins to restart
again and again, and no run is long enough for the client to renew.

Cause: the client has had no time to note its distance, so it looks like a dead one.
See journal/bug-short-lives-added-up.md.

With --control the link grows 6 s earlier.
"""

import time
from unittest import mock

from _holder import hold_on_every_server, read_again
from _pool import CONTROL, Pool, main, sh

with mock.patch("_pool.main"):  # The guard would run itself.
    from distant_client_loses_its_pages_on_a_restarting_node import delay


def trial() -> tuple[bool, str]:
    pool = Pool(servers=1, wardens=1, size="32MiB", lease=4)
    client = hold_on_every_server(pool)
    cut = pool.cut(["c0"], ["w0"])
    delay(pool.host("n0")[0], pool.host("c0")[0], 0.4)
    time.sleep(6 if CONTROL else 0)
    for _ in range(25):
        pool.kill("n0"), pool.start("n0")
        time.sleep(1.2)
    pool.heal(cut)
    sh("ip", "rule", "del", "pref", "2")
    outcome = read_again(client)
    return outcome != "intact", f"after the restarts, the client's read gives {outcome}"


main(trial)
