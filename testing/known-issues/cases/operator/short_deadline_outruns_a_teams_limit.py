"""Promise: `limit --together` stops a runaway job. "The count lags by up to two seconds, in which each client can take the
room that was left" (docs/operations.md).

Symptom: no fault, and no race. One thread of a team's only client puts 1 MiB at a time with `timeout=0.09`. It seals
many times the team's limit, which can be the whole pool, and keeps that.

Cause: crates/protocol/src/client/parcels/team.rs lets a seal that does not fit go *ahead* once its deadline is within a
tick (`now + TICK >= until`), in place of refusing it. With a deadline of 100 ms or less, nothing is ever held back.

--control uses the default timeout.
"""

from _pool import *


def test():
    import keelring

    pool, limit = Pool(2, size="256MiB"), 5000
    pool.must("limit", limit, "--client", "red-*", "--together")
    with keelring.Client(pool.file, name="red-1") as client:
        most = 0
        for turn in range(3):
            group, pages, end = client.join_group(f"job-{turn}"), 0, time.monotonic() + 4
            while time.monotonic() < end:
                try:
                    group.put(bytes(1 << 20), full_wait=0, timeout=None if CONTROL else 0.09)
                    pages += 256
                except (keelring.PoolFullError, keelring.BusyError):
                    time.sleep(0.01)
            most = max(most, pages)
            group.close()
            time.sleep(3 + random.random())
    return most > 2 * limit, f"one thread has sealed {most} pages under its team's limit of {limit}"


main(test)
