"""Promise: `OverLimit` means that the holder is at its limit, and the remedy is "return pages". Idle clients give up
their reserves when others need them.

Symptom: no fault. A team of 8 clients has a limit of 10,000 pages. Seven have once used a page, and now are idle. The eighth grabs and
returns one page ten times a second. Though each grab waits 0.25 s, many fail with `LimitError`, for as long as it runs. The team's
count swings between 0 and 15,000 every second or two, and each swing is a commit and a new map for the whole pool.

Cause: every client fills its reserve from the team's whole room (crates/protocol/src/client/parcels/team.rs), and
the leader counts reserves. At a room of 0 each client's limit becomes 0, so all drop their reserves, and may not even use
them. The count falls to 0, and all fill up again.

--control has one client.
"""

from _pool import *


def test():
    import keelring

    pool = Pool(2, size="1GiB")
    pool.must("limit", 10000, "--client", "red-*", "--together")
    clients = [keelring.Client(pool.file, name=f"red-{it}") for it in range(1 if CONTROL else 8)]
    for client in clients:
        client.grab(1).close()
    refused = 0
    for _ in range(200):
        try:
            clients[0].grab(1, timeout=0.25).close()
        except keelring.LimitError:
            refused += 1
        time.sleep(0.1)
    return refused, f"{refused} of 200 grabs of one page got LimitError, in a team that holds no other page and may hold 10,000"


main(test)
