"""Promise: what the wardens have confirmed stays decided.

Trigger: two wardens of three are cut off from the third, and an operator beside the third tries to remove them. They
go on deciding, and confirm a job's longer keep time. The commands must refuse, and that keep time must outlast the cut.
See journal/bug-removed-wardens-went-on-deciding.md.

With --control the cut heals, and nobody is removed.
"""

import time

from _pool import CONTROL, Pool, main


def trial() -> tuple[bool, str]:
    pool = Pool(servers=3)
    job = pool.client("c0", "timeout=30")
    ref = job("g = c.join_group('job', keep=1); r = g.put(b'rows', copies=2)") or job("str(r)")
    cut = pool.cut(["w0", "op"])
    for warden in () if CONTROL else ("w1", "w2"):
        code, said = pool.run("warden", "remove", pool.address(warden))
        if code == 0 or "--stopped" not in said:
            return True, f"the removal of a warden that is only cut off gave {code}: {said}"
    job("longer = c.join_group('job', keep=3000)")
    pool.heal(cut)
    job("longer.leave(), g.leave(), c.close()")
    time.sleep(15)
    read = pool.client("c1").ask(f"c.read_parcel(Ref({ref!r}), timeout=30)")
    return read["r"] != "ok", f"15 s into a confirmed keep time of 3000 s, a read gives {read['r']}"


main(trial)
