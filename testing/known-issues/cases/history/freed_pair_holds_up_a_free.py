"""Promise: "A second free does no harm, and finishes a failed one", and a free waits only until a silent copy is
replaced.

Of 60 pairs, 20 are freed. Server 0 dies, and the repair ends. A clean-up then frees all 60, with a deadline of 2 s (or
--timeout=N), three times. The 40 living pairs lie wholly on healthy servers, and must go, whatever the call returns.

Cause: a freed pair needs its silent server. `free` (crates/protocol/src/client/parcels/calls.rs) leaves it out only
after waiting 2 s or more for that server, in every call anew. --control frees none beforehand.
"""

import os
import sys
import time

import _pool
import keelring


def test(control: bool) -> tuple[bool, str]:
    timeout = float(next((it[10:] for it in sys.argv if it.startswith("--timeout=")), 2))
    pool = _pool.Pool(servers=4, wardens=1)
    client = keelring.Client(pool.file, timeout=10, lease=60)
    group = client.join_group("job", keep=600, timeout=20)
    time.sleep(1.5)
    parcels = [group.put(os.urandom(9000 if n % 10 else 2_500_000), copies=2) for n in range(60)]
    if not control:
        client.free_parcels(*parcels[:20])
    pool.kill("n0")
    time.sleep(30)
    if sum(it["lacking_a_copy"] for it in pool.status()["groups"]):
        raise RuntimeError("no repair")
    seen = []
    for _ in range(3):
        began = time.monotonic()
        try:
            outcome = client.free_parcels(*parcels, timeout=timeout) or "ok"
        except keelring.KeelringError as error:
            outcome = type(error).__name__
        seen.append(f"{outcome} in {time.monotonic() - began:.1f} s")
    time.sleep(8)
    left = len(group.parcels(timeout=10))
    return bool(left), f"three frees give {seen}, and {left} parcels are left"


_pool.main(test)
