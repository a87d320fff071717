"""Promise: the commands that change a pool work under load, and `doctor` says what to fix.

Trigger: two servers are in one rack, and the only server of another is drained while it has pairs. The command must
refuse, and puts of pairs must go on. After a forced drain, `doctor` must name the cause.
See journal/bug-drain-stopped-puts-of-pairs.md.

With --control the third server's rack has another server, and the drain must succeed.
"""

import keelring
from _pool import CONTROL, Pool, main


def test() -> tuple[bool, str]:
    pool = Pool(servers=3)
    for server, rack in enumerate(["east", "west" if CONTROL else "east", "west"]):
        pool.must("server", "rack", server, rack)
    client = keelring.Client(pool.file, name="red/etl", timeout=10)
    group = client.join_group("red/shuffle", keep=600)
    for _ in range(10):
        group.put(bytes(2**20), copies=2)
    code, said = pool.run("server", "drain", 2)
    if code == 0 or CONTROL:
        return code != 0 or not CONTROL, f"the drain gave {code}: {said}"
    group.put(bytes(2**20), copies=2)
    pool.must("server", "drain", 2, "--force")
    is_told = all("only one rack" in it for it in (said, pool.run("doctor")[1]))
    return not is_told, f"the drain was refused; it and doctor name the rack: {is_told}"


main(test)
