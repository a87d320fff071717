"""Promise 2: a killed process's pages are back in 9 s, whatever the lease.

Trigger: a client is cut off from the warden for a minute. Its node restarts once meanwhile, so a few pleas stay
unacknowledged. It is killed 12 s after the cut has healed. See journal/bug-lost-probe-hid-an-end.md.

With --control the node does not restart.
"""

import time

from _holder import hold_on_every_server
from _pool import CONTROL, Pool, main, now


def trial() -> tuple[bool, str]:
    pool = Pool(servers=1, wardens=1, size="32MiB")
    hold_on_every_server(pool)
    time.sleep(3)
    cut = pool.cut(["c0"], ["w0"])
    if not CONTROL:
        pool.kill("n0")
        time.sleep(1)
        pool.start("n0")
    time.sleep(60)
    pool.heal(cut)
    time.sleep(12)
    pool.kill("c0")
    began = now()
    pool.until(lambda: all(it["free"] == it["pages"] for it in pool.status()["servers"]), 50, "the pages")
    took = now() - began
    return took > 9, f"the pages were back {took:.1f} s after the kill"


main(trial)
