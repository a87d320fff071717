"""Promise 6: a list of a group's parcels is complete, or comes with an error.

Symptom: a server falls silent while a client frees pairs, and the free fails. A list then lacks some of those pairs,
with no error. Once the server is back, a list has them again.

Cause: the free has marked only one root, and a list cannot tell that from two (journal/bug-gone-parcel-came-back.md).

The silence must begin between the two marks, so the script tries up to eight times. `--control` frees nothing.
"""

from _pool import CONTROL, Pool, main


def trial() -> tuple[bool, str]:
    pool = Pool(servers=3, wardens=1)
    reader, freer = pool.client("c1", "timeout=10"), pool.client("c0", "lease=600")
    for attempt in range(2 if CONTROL else 8):
        for it in reader, freer:
            it(f"g = c.join_group('job{attempt}', keep=600)")
        freer("refs = g.put_many([b'rows'] * 300, copies=2)")
        with pool.lock:
            link = f"ip saddr {pool.host('c0')[0]} ip daddr {pool.host('n0')[0]}"
            pool.cuts[0] = f"{link} quota over {6000 * attempt} bytes drop"
            pool.apply()
        freed = None if CONTROL else freer.ask("c.free_parcels(*refs, timeout=2)")["r"]
        cuts = pool.cut(["n0"], ["c0"]), pool.cut(["n0"], ["c1"])
        during = reader("len(g.parcels())")
        pool.heal(cuts[1])
        after = max(reader("time.sleep(1) or len(g.parcels())") for _ in range(3))
        print(f"The free gave {freed}. Listed during the silence: {during}, and after it: {after}.", flush=True)
        if after > during:
            return True, f"a list with no error had {during} pairs, and a later one has {after}"
        pool.heal(0), pool.heal(cuts[0])
        freer("time.sleep(2)")
    return False, "no pair came back"


main(trial)
