"""Promise: only a second loss before the repair has ended makes a group of pairs `PartlyLost`, and while one copy's
server is silent, a list is complete (docs/parcels.md).

Trigger: the only server of one rack is drained, and waits for another rack. A server of the other rack loses its
memory, and is repaired. The draining server is then paused, and lost.

See journal/bug-drain-kept-a-repair-open.md. `--control` leaves the drain out.
"""

import signal
import time

from _pool import CONTROL, Pool, SetUp, main, now

COUNT = 200
LOOK = """
def again(call):
    for _ in range(5):
        try:
            return call()
        except keelring.LeaseLostError:
            pass
    return call()
def readable():
    return sum(again(lambda: c.read_parcel(ref, timeout=5)) == b"%d" % at * 999 for at, ref in enumerate(refs))
"""
LIST = "again(lambda: len(g.parcels(timeout=8)))"


def lose(pool: Pool, server: int) -> None:
    node = f"n{server}"
    pool.kill(node), pool.wipe(node), pool.start(node)
    pool.must("format", "--server", server, tries=40)


def is_counted(pool: Pool) -> bool:
    groups = (pool.status() or {}).get("groups", [])
    return any(it["name"] == "job" and it["lacking_a_copy"] == 0 for it in groups)


def trial() -> tuple[bool, str]:
    pool = Pool(servers=3, racks=2)  # Servers 0 and 2 are in one rack, and server 1 is in the other.
    job = pool.client("c0")
    job(LOOK)
    job("g = c.join_group('job', keep=600)")
    job(f"refs = [g.put(b'%d' % at * 999, copies=2) for at in range({COUNT})]")
    pool.until(lambda: is_counted(pool), 40, "the first count")
    if not CONTROL:
        pool.must("server", "drain", 1, "--force")
    lose(pool, 0)
    end = now() + 65
    time.sleep(3)
    while not (counted := is_counted(pool)) and now() < end:
        time.sleep(1)
    print(pool.run("status")[1], flush=True)

    pool.procs["n1"].send_signal(signal.SIGSTOP)
    if job("readable()") != COUNT:
        raise SetUp("the copies were not restored")
    paused = job.ask(LIST)
    lose(pool, 1)
    time.sleep(3)
    read, listed = job("readable()"), job.ask(LIST)
    seen = (
        f"Counted after the first loss: {counted}. A list beside the paused server: {paused['r']}. After its loss, "
        f"{read} of {COUNT} pairs are read, and a list gives {listed['v']!r}."
    )
    return not counted or paused["v"] != COUNT or listed["v"] != COUNT, seen


main(trial)
