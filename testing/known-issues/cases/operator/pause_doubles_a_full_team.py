"""Promise: `limit --together` bounds the sum of a team's pages, and its count lags by at most 2 s.

Symptom: a team has long been full, and a second client is refused. One node is paused for 10 s, which costs no page. The second client
now gets pages, and after the pause the team holds about twice its limit, and keeps that. Every such pause can add as much.

Cause: `pages_of` (admin/leader/teams.rs) counts a silent server's seats as 0 after one lease, even for clients that still renew elsewhere.

--control pauses nothing.
"""
from _pool import *


def test():
    import keelring

    pool, limit, held, clients = Pool(2, size="256MiB"), 6000, [], []
    pool.must("limit", limit, "--client", "red-*", "--together")
    def take(client, seconds):
        end = time.monotonic() + seconds
        while time.monotonic() < end:
            with contextlib.suppress(keelring.PoolFullError, keelring.BusyError, keelring.UnreachableError):
                held.append(client.grab(100, timeout=0.3))
            time.sleep(0.02)
    first, second = (keelring.Client(pool.file, name=f"red-{it}") for it in (1, 2))
    take(first, 6), take(second, 4)
    before = 100 * len(held)
    used = [it["pages"] - it["free"] for it in pool.status()["servers"]]
    node = pool.nodes[used.index(max(used))]
    CONTROL or node.send_signal(signal.SIGSTOP)
    take(second, 10)
    node.send_signal(signal.SIGCONT)
    time.sleep(6)
    team = pool.status()["teams"]
    return 100 * len(held) > max(before, limit) * 1.2, f"the team held {before} pages of {limit} before, and {100 * len(held)} afterwards; status: {team}"


main(test)
