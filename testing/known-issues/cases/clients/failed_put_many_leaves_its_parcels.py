"""A `put_many` that raises inside `with Client(...)` leaves its parcels in the group, and they keep the pool full.

Promise: "After an exception, the parcels that it is known to have made are freed" (_native.pyi).
Symptom: `put_many` raises `PoolFullError`, and the exception leaves the client's block. About 200 parcels whose
references nobody has stay listed, and fill the pool for as long as the group lasts. A repeated task doubles their keys.
Cause: crates/keelring/src/data/parcels/group/batch.rs:51 only posts the free (group/unwanted.rs:37-47), and closing the
client (crates/keelring/src/client.rs:392) drops or refuses it. The free after Ctrl-C takes the same path.
The control waits for 3 s before it lets the exception leave the block.
"""

import time
from _pool import CONTROL, MiB, Pool, main


def test():
    import keelring

    with Pool(2, "128MiB") as pool, keelring.Client(pool.file) as driver:
        left = []
        for turn in range(5):
            job = driver.join_group(f"job-{turn}")
            try:
                with keelring.Client(pool.file) as client, client.join_group(job.name) as group:
                    try:
                        group.put_many([bytes(MiB)] * 400)
                    finally:
                        time.sleep(3 if CONTROL else 0)
                raise RuntimeError("the pool took all the parcels")
            except keelring.PoolFullError:
                pass
            end = time.monotonic() + 10
            while job.parcels() and time.monotonic() < end:
                time.sleep(0.2)
            left.append(len(job.parcels()))
            job.close()
            if any(left):
                break
        return any(left), f"parcels of a failed put_many that are still listed after 10 s, in each try: {left}"


main(test)
