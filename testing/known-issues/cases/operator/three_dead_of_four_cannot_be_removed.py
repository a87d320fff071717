"""The pool carries on without data that is lost.

Three servers of four are gone for good. `recover` gives them up together, and the last server then serves a new job.

They could vouch for each other, so `server remove` cannot take them one at a time.

--control loses one.
"""

import keelring
from _pool import CONTROL, Pool, main


def test() -> tuple[bool, str]:
    pool = Pool(4, size="16MiB")
    lost = [3] if CONTROL else [1, 2, 3]
    for server in lost:
        pool.must("server", "drain", server)
    for server in lost:
        pool.stop(pool.nodes[server])
    code, said = pool.run("server", "remove", 3, "--force", "--stopped")
    if not CONTROL:
        if code == 0:
            return True, "one server of four has confirmed a removal"
        code, said = pool.run("recover", *(f"--lost={server}" for server in lost))
    if code != 0:
        return True, said
    left = [it["server"] for it in pool.status()["servers"]]
    with keelring.Client(pool.file) as client:
        read = client.read_parcel(client.join_group("job").put(b"rows"))
    return len(left) != 4 - len(lost) or read != b"rows", f"the servers {left} are left, and a new parcel reads {read}"


main(test)
