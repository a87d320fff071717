"""`Gone` is final.

One root of a pair has a damaged nonce, and is replaced. The pair is freed, and reads must say so after the warden's
restart too.

Control: the warden keeps running.
"""

import time

import keelring
from _pool import Pool, attempt, main, until

KEY = b"the key of a damaged root"
NONCE_BEFORE_KEY = 66


def trial(control: bool) -> tuple[bool, str]:
    pool = Pool(2, size="24MiB", flags=("--seats", 32))
    client = pool.client(timeout=5)
    pair = client.join_group("job", keep=600).put(b"rows", key=KEY, copies=2)
    with open(f"{pool.memory}/region0", "r+b") as region:
        memory = region.read()
        at = region.seek(memory.index(KEY) - NONCE_BEFORE_KEY)
        region.write(bytes([memory[at] ^ 32]))
    until(lambda: attempt(client.free_parcels, pair) is None, 45, "the free")
    time.sleep(3)
    assert isinstance(attempt(client.read_parcel, pair), keelring.ParcelGoneError)
    if not control:
        pool.kill_warden(0)
        pool.start_warden(0)
    time.sleep(12)
    found = attempt(client.read_parcel, pair)
    return not isinstance(found, keelring.ParcelGoneError), f"the freed pair gives {found!r}"


main(trial)
