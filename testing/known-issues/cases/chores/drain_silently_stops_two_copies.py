"""A drain that leaves one lending rack stops every two-copy put, and no command says so.

Promise: docs/parcels.md says "you cannot drain a whole rack of pairs from a pool of two racks". The
operations guide says that its commands work under load, and that `doctor` says what to fix.

Symptom: two servers are in one rack, and a third is in another. `server drain` of the third succeeds
without a warning. From then on each put with two copies fails with InvalidError, the drain never ends,
and `doctor` has only `ok` lines. `server remove` says that the parcels move "while other servers have
room", although those servers are nearly empty.

Cause: `server drain` refuses only the last lending server, and no check looks at the lending racks.

With --control the third server's rack has another server.
"""

import re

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
    if code != 0:
        return False, f"the drain was refused: {said}"
    code, removal = pool.run("server", "remove", 2, "--wait-s", 20)
    try:
        group.put(bytes(2**20), copies=2)
        return False, "two copies still work"
    except keelring.KeelringError as error:
        failure = repr(error)
    doctor = [line for line in pool.run("doctor")[1].splitlines() if re.match(r"\s+(WARN|FAIL)", line)]
    print(said, removal, *doctor, sep="\n")
    is_told = re.search(r"\bracks?\b", "\n".join([said, removal, *doctor]))
    return (
        not is_told,
        f"puts give {failure}; the removal gave {code}; doctor has {len(doctor)} warnings; a rack is named: "
        f"{bool(is_told)}",
    )


main(test)
