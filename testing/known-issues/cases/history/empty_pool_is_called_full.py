"""Promise: a client that is unsure answers Busy, TooFew means that too few pages are free, and a store into a
full pool fails after `full_wait`.

A put with two copies and a short deadline raises PoolFullError ("too few pages are free; free some, or add memory") in a
healthy pool that is almost empty. With one copy (the control), the same calls succeed or raise BusyError.

Cause: if the deadline passes while the first copy's pages are grabbed, the search for the second copy asks no server,
and `is_full || silent.is_empty()` turns that into TooFew (crates/protocol/src/client/store/apart.rs:38 and :64).
"""
import time
import keelring, _pool


def test(control):
    pool = _pool.Pool(servers=4, wardens=1, size="1GiB")
    full, tries, least, data = 0, 0, 1, bytes(200_000)
    while tries < 400 and full < 5:
        with keelring.Client(pool.file) as client:
            group = client.join_group("job", timeout=20)
            for timeout in [2e-5, 1e-4, 5e-4, 1e-3, 2e-3] * 4:
                tries += 1
                try: group.put_many([data] * 5, copies=1 if control else 2, timeout=timeout)
                except keelring.PoolFullError: full += 1
                except keelring.BusyError: pass
                space = client.space()
                least = min(least, space["free"] / space["pages"])
                time.sleep(.01)
            group.close()
    assert least > .5
    return full > 0, f"{full} of {tries} calls raised PoolFullError, while at least {least:.0%} of the pool was free"

_pool.main(test)
