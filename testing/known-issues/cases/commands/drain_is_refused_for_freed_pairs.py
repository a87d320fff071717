"""Promise: `server drain` refuses only for a group that still has parcels on the server (docs/operations.md).

Trigger: a group in a pool of two servers once had a pair, and has freed it.
See journal/bug-drain-was-refused-for-freed-pairs.md.

Control: the freed parcel had one copy.
"""

import keelring
from _pool import CONTROL, Pool, main, until


def test() -> tuple[bool, str]:
    pool = Pool(2)
    client = keelring.Client(pool.file)
    group = client.join_group("job")
    client.free_parcels(group.put(b"rows", copies=1 if CONTROL else 2))
    if not until(lambda: all(it.get("parcel_slots_used") == 0 for it in pool.status()["servers"]), 90):
        raise RuntimeError("the parcel's slots were not freed")
    left, (code, said) = len(list(group.parcels())), pool.run("server", "drain", 1)
    return code != 0, f"with {left} parcels, the drain gave {code}: {said}"


main(test)
