"""Promise: a group ends a keep time after its last member. After `upgrade --lost N`, a group from before the upgrade
expires once a client has joined it.

Trigger: after `keelring upgrade --lost 2`, a job joins its old group, which has a keep time of 8 s, and leaves it.
See journal/bug-joined-group-awaited-a-lost-server.md.

Control: no server is lost.
"""

from _pool import CONTROL, Client, Pool, main, until


def test() -> tuple[bool, str]:
    pool = Pool(3, old=True)
    job = Client(pool, old=True)
    group = job.must("join", "old", 8)
    for n in range(9):
        job.must("put", group, f"part{n}", 1000, 2)
    job.kill()
    pool.install_this_release(without=() if CONTROL else (2,))
    pool.must("upgrade", *(() if CONTROL else ("--lost", 2)))

    job = Client(pool)
    for name in ("old", "new"):
        group = job.must("join", name, 8)
        job.must("put", group, "more", 1000, 2)
        job.must("leave", group)
    job.end()

    def living() -> list[str]:
        return [it["name"] for it in pool.status()["groups"] if it["name"] in ("old", "new")]

    until(lambda: not living(), 100, pause=2)
    left = living()
    if "new" in left:
        raise RuntimeError("even the new group has stayed")
    return bool(left), f"up to 100 s after the job has left, these groups with a keep time of 8 s remain: {left}"


main(test)
