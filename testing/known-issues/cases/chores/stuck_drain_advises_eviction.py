"""Promise: a command's advice is true, and following it does no harm.

Trigger: the other servers lack room for a drained server's parcels, and a running job has a seat there but no page.
`server remove` must advise no eviction, and both it and `doctor` must name the lack of room.
See journal/bug-stuck-drain-advised-an-eviction.md.

With --control the other servers have room.
"""

import re

import keelring
from _pool import CONTROL, Pool, main

MIB = 2**20


def test() -> tuple[bool, str]:
    pool = Pool(servers=3)
    client = keelring.Client(pool.file, name="red/etl", timeout=10)
    group = client.join_group("red/shuffle", keep=600)
    servers = pool.status()["servers"]
    size = sum(it["pages"] for it in servers) * 4096
    for _ in range(int(size * (0.3 if CONTROL else 0.85)) // MIB):
        group.put(bytes(MIB))
    fullest = max(pool.status()["servers"], key=lambda it: it["sealed"])["server"]
    pool.must("server", "drain", fullest)
    code, said = pool.run("server", "remove", fullest, "--wait-s", 120 if CONTROL else 3)
    if code == 0 or CONTROL:
        return code != 0 or not CONTROL, f"the removal gave {code}: {said}"
    is_named = all("have room for" in it for it in (said, pool.run("doctor")[1]))
    is_advised = bool(re.search(r"\bevict\b", said))
    return is_advised or not is_named, f"an eviction is advised: {is_advised}; the lack of room is named: {is_named}"


main(test)
