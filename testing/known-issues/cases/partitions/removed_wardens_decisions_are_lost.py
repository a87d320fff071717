"""Promise: what the wardens have confirmed stays decided.

Symptom: two wardens of three are cut off from the third, and an operator beside the third removes them. They go on
deciding, and confirm a job's longer keep time. The cut heals, and the operator follows `doctor`. The job's group then
expires after its first keep time.

Cause: the removed wardens decide under the old list until they see the new one (docs/wardens.md).

With --control the cut heals, and nobody is removed.
"""

import time

from _pool import CONTROL, Pool, main


def trial() -> tuple[bool, str]:
    pool = Pool(servers=3)
    job = pool.client("c0", "timeout=30")
    ref = job("g = c.join_group('job', keep=1); r = g.put(b'rows', copies=2)") or job("str(r)")
    cut = pool.cut(["w0", "op"])
    if not CONTROL:
        for warden in "w1", "w2":
            pool.must("warden", "remove", pool.address(warden))
    job("longer = c.join_group('job', keep=3000)")
    pool.heal(cut)
    if not CONTROL:
        pool.kill("w1"), pool.kill("w2")
    time.sleep(10)
    print(said := pool.run("doctor")[1])
    if "keelring recover" in said:
        pool.must("recover", tries=10)
    job("longer.leave(), g.leave(), c.close()")
    time.sleep(50)
    read = pool.client("c1").ask(f"c.read_parcel(Ref({ref!r}), timeout=10)")
    return read["r"] != "ok", f"50 s into a confirmed keep time of 3000 s, a read gives {read['r']}"


main(trial)
