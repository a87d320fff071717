"""Promise: only a team that has reached its limit gets `OverLimit` (docs/operations.md).

Symptom: a team fills its limit, and frees its parcels while the warden is away. When the warden is back, the team's
grabs are refused for a moment, although it holds almost nothing.

Cause: the leader goes by the team's use from before its outage.

With --control the team frees its parcels before the outage.
"""

import contextlib
import signal
import time

import keelring
from _pool import CONTROL, Pool, main

LIMIT = 4096


def test() -> tuple[bool, str]:
    pool = Pool(1, flags=("--seats", 64, "--lease-s", 30))
    pool.must("limit", LIMIT, "--client", "red/*", "--together")
    client = keelring.Client(pool.file, name="red/job")
    group, parcels, refusals = client.join_group("red/job", keep=600), [], 0
    with contextlib.suppress(keelring.LimitError):
        while True:
            parcels.append(group.put(bytes(64 << 10), timeout=3))
    time.sleep(3)
    if CONTROL:
        client.free_parcels(*parcels), time.sleep(5)
    pool.stop(pool.wardens[0], signal.SIGKILL)
    client.free_parcels(*parcels)
    time.sleep(14)
    pool.start_warden(0)
    end = time.monotonic() + 8
    while time.monotonic() < end:
        try:
            client.grab(LIMIT // 4, timeout=0.1).close()
        except keelring.LimitError:
            refusals += 1
        except keelring.BusyError:
            pass
        time.sleep(0.05)
    return refusals > 0, f"a team with no parcels got LimitError {refusals} times for a quarter of its limit"


main(test)
