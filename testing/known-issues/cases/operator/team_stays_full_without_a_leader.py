"""docs/wardens.md: "Grabs, returns, transfers and new clients need no warden."

Symptom: a team touches its limit, and then the wardens lose their leader. The team returns every page, and its client
closes. From then on no client of the team, even a new one, gets a single page: `LimitError`, "return some pages", while
`status` shows the team with 0. With the team `*`, the whole pool lends nothing until a leader is back.

Cause: the map's `Team::used` has no age, and only the leader changes it. At a room of 0,
crates/protocol/src/client/parcels/team.rs gives each client a limit of 0, whatever it has returned since.

--control leaves the warden running.
"""

from _pool import *


def test():
    import keelring

    pool = Pool(2)
    pool.must("limit", 5000, "--client", "red-*", "--together")
    with keelring.Client(pool.file, name="red-1") as client:
        pages = client.grab(5000)
        time.sleep(3)
        if not CONTROL:
            pool.stop(pool.wardens[0], signal.SIGTERM)
        pages.return_confirmed()
    with keelring.Client(pool.file, name="red-2") as client:
        try:
            client.grab(1, timeout=30).close()
        except keelring.LimitError as error:
            return True, f"a grab of one page gets {error!r} after 30 s, while status shows {pool.status()['teams']}"
    return False, "the team gets pages again"


main(test)
