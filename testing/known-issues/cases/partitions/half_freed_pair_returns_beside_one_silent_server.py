"""Promise: a list is complete, and a pair that has left it stays away.

Trigger: a freer loses its own link to one server, so its free fails. One server then dies, and is repaired.

See journal/bug-half-freed-pair-returned-to-the-list.md. `--control` frees nothing.
"""

import time

from _pool import CONTROL, Pool, SetUp, main

READABLE = "sum(it == b'rows' for it in c.read_parcels([(it, 0, 4) for it in refs], return_exceptions=True, timeout=5))"


def trial() -> tuple[bool, str]:
    pool = Pool(servers=3, wardens=1)
    reader, freer = pool.client("c1", "timeout=10"), pool.client("c0", "lease=600")
    for attempt in range(1, 9):
        pool.must("server", "drain", 2), time.sleep(1)
        for it in reader, freer:
            it(f"g = c.join_group('job{attempt}', keep=600)")
        freer("refs = g.put_many([b'rows'] * 300, copies=2)")
        reader("refs = [it for _, it in g.parcels()]")
        pool.must("server", "add", pool.address("n2"), tries=10), time.sleep(2)
        with pool.lock:
            link = f"ip saddr {pool.host('c0')[0]} ip daddr {pool.host('n0')[0]}"
            pool.cuts[0] = f"{link} quota over {10_000 * attempt} bytes drop"
            pool.apply()
        freed = None if CONTROL else freer.ask("c.free_parcels(*refs, timeout=2)")["r"]
        cut = pool.cut(["n0"], ["c0"])
        seen = pool.cut(["n0"], ["c1"])
        marked = 300 - reader("len(g.parcels())")
        pool.heal(seen), time.sleep(4)
        before, readable = reader("len(g.parcels())"), reader.ask(READABLE)["v"]
        print(f"The free gave {freed}, and marked {marked}. Listed: {before}. Readable: {readable}.", flush=True)
        if CONTROL or marked and readable:
            pool.kill("n1")
            during = reader("len(g.parcels())")
            time.sleep(22)
            after = reader("len(g.parcels())")
            return max(during, after) > before, (
                f"With all servers up, a list had {before} pairs, and {readable} were read. After one server's death a "
                f"list had {during}, and after the repair {after}."
            )
        pool.heal(0), pool.heal(cut)
        freer("time.sleep(2)")
    raise SetUp("no free failed between its marks")


main(trial)
