"""Promise 7: a pair "outlives any one server or declared rack, and can be read meanwhile".

Racks r0 = {0, 2} and r1 = {1, 3}. Server 2 is full, and the others are nearly empty. Server 0 is drained. Its single copies move
to r1, and its pairs stay. Then r1 falls silent, and the pairs with an intact copy on server 0 cannot be read.

Cause: `index_hosts` (crates/protocol/src/admin/leader/mover/sight.rs) admits the draining server only if the
lending servers share one rack, whether or not they have room. A first index needs one rack. --control leaves server 2 its room.
"""
import os, sys, time
import keelring, _pool


def test(control):
    pool = _pool.Pool(servers=4, wardens=1, racks=2)
    with keelring.Client(pool.file, timeout=10) as client:
        pairs, singles = client.join_group("pairs", keep=600, timeout=20), client.join_group("another job", keep=600)
        time.sleep(1.5)
        parcels = {pairs.put(data := os.urandom(9000), copies=2): data for _ in range(40)}
        for _ in range(40): singles.put(b"x", one_server=True)
    # A job that reaches only server 2 fills it.
    from _job import Job
    if not control:
        hog = Job(pool, "hog")
        pool.net.cut(["hog"], ["n0", "n1", "n3"])
        hog("(c := keelring.Client(pool, lease=60), held := []) and 0")
        count = 4096
        while count:
            if hog.attempt(f"held.append(c.grab({count}, timeout=1.5))")[0] != "ok": count //= 4
    pool.until("server", "drain", 0)
    time.sleep(20)
    free = [it["free"] for it in pool.status()["servers"]]
    for server in (1, 3): pool.kill(f"n{server}")
    time.sleep(25)
    client = keelring.Client(pool.file, timeout=5)
    got = client.read_parcels([(it, 0, it.nbytes) for it in parcels], return_exceptions=True)
    bad = [it for it, data in zip(got, parcels.values()) if it != data]
    try: listed = len(client.join_group("pairs", keep=600).parcels(timeout=5))
    except keelring.KeelringError as error: listed = type(error).__name__
    return bool(bad), f"with {free} free pages, 25 s into one rack's outage {len(bad)} of 40 pairs cannot be read {bad[:1]}, and a list gives {listed}"

_pool.main(test)
