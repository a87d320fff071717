"""A parcel whose freer was killed is `Gone` and unlisted, but its pages never come back.

Promise: the pages of a parcel are back within 5 s of the expiry of a client that died while freeing it (promise 6),
and no page is leaked if a client is killed at any step. A killed process expires after 4 s.

Symptom: in a pool of nine servers, a client frees a parcel on a server that it does not use, and is killed just after
the free has begun. Nobody can read or list the parcel. 40 s later, its 20 MiB are still in use. They come back only
when some other client happens to join or leave that server, or the group ends.

Cause: a free marks the root through a mere session (protocol/src/client/parcels/trees.rs, `mark`), and takes a seat
there only afterwards. The wardens look for marked roots only after that server's seats have changed (orphans.rs,
`before != seats`). The freer had no seat there, so its death changes none.

The freer has a link of 1 Mbit/s, which only widens the moment. `--control` lets it read the parcel first, and so take a
seat.
"""

import time

from _pool import CONTROL, Pool, SetUp, main

WATCH = """
def hold():
    while True:  # This keeps the watcher's own seats as they are.
        c.read_parcels([(it, 0, 1) for it in anchors.values()], return_exceptions=True), time.sleep(0.2)
threading.Thread(target=hold, daemon=True).start()
def kill_when_gone(ref, pid):
    try:
        while True:
            c.read_parcel(ref, size=1)
    except keelring.ParcelGoneError:
        os.kill(pid, 9)
"""


def trial() -> tuple[bool, str]:
    pool = Pool(servers=9, size="128MiB")
    job, freers = pool.client("c0"), iter(range(1, 99))
    job("g = c.join_group('job', keep=600); anchors = {}")
    job("for _ in range(100): r = g.put(b'x'); anchors[r.server] = r")
    job(WATCH)

    def pages():
        return sum(it["pages"] for it in pool.status()["groups"])

    for _attempt in range(3 if CONTROL else 8):
        before, host = pages(), f"c{next(freers)}"
        ref = job("str(r := g.put(bytes(20 << 20), one_server=True))")
        server, freer = job("r.server"), pool.client(host)
        freer(f"r = Ref({ref!r})"), time.sleep(5)
        pool.shape(host, "tbf", "rate", "1mbit", "burst", "1600", "latency", "400ms")
        job.send(f"kill_when_gone(r, {freer.process.pid})")
        freer.send("c.read_parcel(r, size=1); " * CONTROL + "c.free_parcels(r)")
        if job.answer()["r"] != "ok":
            raise SetUp("the parcel never became Gone")
        time.sleep(11)
        left = pages() - before
        print(f"Server {server}: 11 s after the kill, the parcel has {left} pages.", flush=True)
        if left:
            time.sleep(29)
            later, listed = pages() - before, job("r in [it for _, it in g.parcels()]")
            return (
                True,
                f"The parcel is Gone, and listed: {listed}. It had {left} pages 11 s after the kill, and {later} after "
                "40 s.",
            )
    return False, "Each parcel's pages came back in time."


main(trial)
