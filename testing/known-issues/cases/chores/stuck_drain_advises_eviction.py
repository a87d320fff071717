"""`server remove` tells the operator to evict clients whose eviction cannot help.

Promise: a command's advice is true, and following it does no harm. The operations guide's steps for
a reboot are `server drain` and `server remove`, and say that the other servers need room.

Symptom: the other servers lack room for the drained server's parcels. A running job has a seat on
that server but holds no page there. `server remove` ends with "1 clients still use the server; wait
for them to return its pages, or evict them". Waiting never ends. An eviction ends the job's leases
on every server for good, with the pages that it holds there, and the removal is still refused.
Only then does the message name the parcels. `doctor` does not mention the stuck drain.

Cause: clients keep their seats on a draining server while it has parcels, and the removal counts
seats before it looks at parcels.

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
    code, said = pool.run("server", "remove", fullest, "--wait-s", 15)
    print(said)
    if code == 0:
        return False, "the server was removed"
    error = said[said.rindex("error:") :]
    held = [it["held"] for it in pool.status()["servers"] if it["server"] == fullest][0]
    if held or not re.search(r"\bevict\b", error):
        return False, f"the refusal does not blame idle clients: {error}"
    doctor = pool.run("doctor")[1]
    print("\n".join(line for line in doctor.splitlines() if re.search("WARN|FAIL|drain", line)))
    pool.must("evict", "--yes", "red/etl")
    code, after = pool.run("server", "remove", fullest, "--wait-s", 10)
    print(after)
    try:
        client.grab(1)
        fate = "still works"
    except keelring.KeelringError as failure:
        fate = f"gets {type(failure).__name__}"
    return code != 0, (
        f"no client held a page there, yet the advice was '{error}'; after the eviction the job {fate}, "
        f"and the removal gave {code}: {after.splitlines()[-1]}"
    )


main(test)
