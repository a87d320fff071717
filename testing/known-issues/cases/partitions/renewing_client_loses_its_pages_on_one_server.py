"""Promise 2: a running client keeps its pages, if the wardens can tell that it runs.

Trigger: a client is cut off from the wardens and from one of three servers. It goes on renewing its leases on the
other two. See journal/bug-renewing-client-lost-a-lease.md.

With --control the client reaches the wardens.
"""

import time

from _holder import hold_on_every_server, read_again
from _pool import CONTROL, Pool, main


def trial() -> tuple[bool, str]:
    pool = Pool(servers=3, wardens=1, size="32MiB", lease=4)
    client = hold_on_every_server(pool)
    cut = pool.cut(["c0"], ["n0"] if CONTROL else ["n0", "w0"])
    time.sleep(15)
    pool.heal(cut)
    outcome = read_again(client)
    return outcome != "intact", f"after the cut, the client's read gives {outcome}"


main(trial)
