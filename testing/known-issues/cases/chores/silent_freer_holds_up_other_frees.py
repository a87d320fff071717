"""Promise: a second free does no harm, and finishes a failed one (docs/parcels.md).

Symptom: a client with a long lease is paused while it frees pairs. Another client's free of the same parcels times
out, for as long as that lease lasts.

Cause: the paused client's claim on a part can be undone only once its seat is fenced.

With --control the client is paused after its frees.
"""

import signal
import subprocess
import sys
import time

import keelring
from _pool import CONTROL, Pool, main

FREER = """
import keelring, sys, time
client = keelring.Client(sys.argv[1], lease=600)
parcels = [it for _, it in client.join_group("job").parcels()]
for at in range(0, len(parcels), 8):
    client.free_parcels(*parcels[at : at + 8])
    print(flush=True)
time.sleep(99)
"""


def test() -> tuple[bool, str]:
    pool = Pool(3, flags=("--seats", 128))
    client = keelring.Client(pool.file, timeout=10)
    group = client.join_group("job", keep=600)
    for turn in range(3 if CONTROL else 60):
        parcels = group.put_many([b"rows"] * 1000, copies=2)
        pool.children.append(
            freer := subprocess.Popen([sys.executable, "-c", FREER, pool.file], stdout=subprocess.PIPE)
        )
        freer.stdout.readline()
        time.sleep(3 if CONTROL else 0.003 + turn / 3000)
        freer.send_signal(signal.SIGSTOP)
        try:
            client.free_parcels(*parcels)
        except keelring.BusyError as error:
            return True, f"beside a paused freer, a free gives {type(error).__name__} after 10 s"
        freer.kill()
    return False, "every free succeeded"


main(test)
