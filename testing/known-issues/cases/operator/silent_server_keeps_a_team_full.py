"""Promise: the other servers keep serving during an outage, and a team's count lags by at most 2 s.

Symptom: a server dies under a team's job. The job returns its pages, closes and starts again. It gets `LimitError`, "return
some pages", for as long as that server is down, while `status` shows the team with 0. A plain limit of the same size lets it run.

Cause: the leader keeps a silent server's last count for good (crates/protocol/src/admin/leader/teams.rs), even for
clients that have left. `status` counts in another way, so nothing shows why.

--control leaves the server running.
"""

from _pool import *


def test():
    import keelring

    pool = Pool(2, size="1GiB")
    pool.must("limit", 6000, "--client", "red-*", "--together")
    client = keelring.Client(pool.file, name="red-1")
    pages = client.grab(5000)
    time.sleep(3)
    used = [it["pages"] - it["free"] for it in pool.status()["servers"]]
    if not CONTROL:
        pool.stop(pool.nodes[used.index(max(used))])
    pages.close()
    with contextlib.suppress(keelring.UnreachableError):
        client.close()
    try:
        keelring.Client(pool.file, name="red-2").grab(5000, timeout=45)
    except keelring.LimitError as error:
        return True, f"the new job gets {error!r} after 45 s, while status shows {pool.status()['teams']}"
    return False, "the new job has its pages"


main(test)
