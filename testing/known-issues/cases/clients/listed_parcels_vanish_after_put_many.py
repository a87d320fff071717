"""After a failed `put_many`, a list shows thousands of parcels that the library frees a moment later.

Promise: after the exception those parcels "are freed", and a list has the group's parcels.
Symptom: `put_many` raises `PoolFullError`. A program asks `parcels()` what is stored, to keep only the rest elsewhere.
The list has about 2,400 parcels, and 2 s later it has none.
Cause: crates/keelring/src/data/parcels/group/batch.rs:51 only posts the free, and a list (group.rs:283) overtakes it.
The control waits for 3 s before it lists.
"""

import time
from _pool import CONTROL, Pool, main


def test():
    import keelring

    with Pool(1) as pool, keelring.Client(pool.file) as client, client.join_group("job") as group:
        try:
            group.put_many([bytes(100_000)] * 4000)
            raise RuntimeError("the pool took all the parcels")
        except keelring.PoolFullError:
            time.sleep(3 if CONTROL else 0)
        listed = set(group.parcels())
        time.sleep(2)
        gone = listed - set(group.parcels())
        return bool(gone), f"{len(gone)} of {len(listed)} listed parcels were gone 2 s later"


main(test)
