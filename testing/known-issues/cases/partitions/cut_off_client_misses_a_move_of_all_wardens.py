"""Promise 2: a running client that can reach the wardens keeps its pages.

Trigger: a client is cut off from the only server, and so pleads with the warden. That warden is then moved to another
address, which only the client's pool file names. See journal/bug-client-did-not-follow-its-file.md.

With --control the warden restarts at its old address.
"""

import os
import time

from _holder import hold_on_every_server, read_again
from _pool import CONTROL, Pool, main


def trial() -> tuple[bool, str]:
    pool = Pool(servers=1, wardens=1, size="32MiB", lease=4)
    client = hold_on_every_server(pool)
    cut = pool.cut(["c0"], ["n0"])
    time.sleep(6)
    pool.kill("w0")
    if not CONTROL:
        os.rename(f"{pool.dir}/w0", f"{pool.dir}/w1")
        pool.must("warden", "move", pool.address("w0"), pool.address("w1"))
    pool.start(warden := "w0" if CONTROL else "w1")
    pool.must("health", "--warden", pool.address(warden), tries=100)
    time.sleep(15)
    pool.heal(cut)
    outcome = read_again(client)
    return outcome != "intact", f"after the cut, the client's read gives {outcome}"


main(trial)
