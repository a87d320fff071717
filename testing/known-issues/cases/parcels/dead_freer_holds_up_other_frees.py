"""A second free does no harm, and finishes a failed one.

A client with a long lease is killed while it frees pairs. Another client's free of the same parcels soon succeeds.

A claim is undone only once its seat is fenced, and a killed client's lease expires early.
Control: the client is killed after its frees.
"""

import sys
import time

from _pool import Pool, attempt, main

FREER = """
import keelring, sys, time
client = keelring.Client(sys.argv[1], lease=600)
parcels = [it for _, it in client.join_group("job").parcels()]
for at in range(0, len(parcels), 8):
    client.free_parcels(*parcels[at : at + 8])
    print(flush=True)
time.sleep(99)
"""


def trial(control: bool) -> tuple[bool, str]:
    pool = Pool(3, size="128MiB", flags=("--seats", 128))
    client = pool.client(timeout=10)
    group = client.join_group("job", keep=600)
    # About every other kill meets a claim.
    for turn in range(3 if control else 60):
        parcels = group.put_many([b"rows"] * 1000, copies=2)
        freer = pool.spawn("freer", [sys.executable, "-c", FREER, pool.file])
        freer.stdout.readline()
        time.sleep(3 if control else 0.003 + turn / 3000)
        freer.kill()
        if error := attempt(client.free_parcels, *parcels):
            return True, f"after a freer's death, a free gives {type(error).__name__}"
    return False, "every free succeeded"


main(trial)
