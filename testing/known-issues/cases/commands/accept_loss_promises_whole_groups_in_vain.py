"""Promise: `keelring group accept-loss` and `keelring group end` say what is true.

Trigger: `recover` has found groups without names, which mark every new group. `accept-loss` must then not call new
groups whole, and `group end ''` must show what will be lost. See journal/bug-accept-loss-promised-whole-groups.md.

With --control the pool was made by this release, so no group loses its name.
"""

import time

from _pool import CONTROL, Client, Pool, main


def test() -> tuple[bool, str]:
    pool = Pool(2, old=not CONTROL, flags=("--seats", 3, "--parcel-slots", 160))
    if not CONTROL:
        pool.install_this_release()
        pool.must("upgrade")
    job = Client(pool)
    for name in [f"job{n}" for n in range(76)]:
        job.must("put", job.must("join", name, 30_000), name, 1000, 1)
    job.end()
    pool.must("server", "drain", 1), pool.must("server", "remove", 1, "--wait-s", 60)
    pool.stop(*pool.wardens.values())
    for warden in pool.warden_at:
        pool.wipe_warden(warden), pool.start_warden(warden)
    time.sleep(2)
    pool.must("recover")
    code, said = pool.run("group", "accept-loss")
    if code:
        raise RuntimeError(said)
    job = Client(pool)
    listed = job.listing(job.must("join", "new", 60))[0]
    rows = pool.run("group", "end", "")[1].count("(no name)")
    is_whole = listed == "OK"
    return (
        ("are whole" in said and not is_whole) or (rows > 0) == is_whole,
        f"accept-loss said {said!r}, a new group's list gave {listed}, and `group end ''` showed {rows} rows",
    )


main(test)
