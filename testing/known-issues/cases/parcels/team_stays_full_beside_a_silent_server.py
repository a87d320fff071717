"""An error is true: a team that holds nothing is not at its limit.

A team fills its limit. The warden and one server die, and the team returns all its pages. Its grabs must be served
again.

Control: only the warden dies.
"""

import time

from _pool import Pool, attempt, main, until


def trial(control: bool) -> tuple[bool, str]:
    pool = Pool(2, size="64MiB", flags=("--seats", 32))
    client = pool.client(name="red-1")
    pages = client.grab(1000, timeout=10)
    # The team never has a page on this server.
    pool.start(2)
    pool.run("server", "add", pool.addresses[2])
    pool.run("limit", "4000KiB", "--client", "red-*", "--together")
    time.sleep(5)
    pool.kill_warden(0)
    if not control:
        pool.kill(2)
    pages.close()
    served = until(lambda: not isinstance(attempt(client.grab, 10, timeout=1), Exception), 20)
    return not served, f"the team holds nothing, and a grab gives {attempt(client.grab, 10, timeout=1)!r}"


main(trial)
