"""Promise: what the wardens have confirmed stays decided. `warden remove` refuses while most wardens are only silent,
unless it gets `--stopped` (docs/wardens.md).

Trigger: two wardens of three are cut off from the third. An operator beside the third adds two wardens, and then tries
to remove the silent two, which go on deciding. See journal/bug-added-wardens-hid-a-cut-off-majority.md.

With --control nobody is added.
"""

import time

from _pool import CONTROL, Pool, main


def trial() -> tuple[bool, str]:
    pool = Pool(servers=3)
    job = pool.client("c0", "timeout=60")
    job("old = c.join_group('old', keep=3000); ref = old.put(b'rows', copies=2)")
    new = ["w3", "w4"]
    addresses = [pool.address(it) for it in new]
    cut = pool.cut(["w0", "op", *new])
    if not CONTROL:
        print(pool.must("warden", "add", *addresses))
        for warden in new:
            pool.start(warden)
        time.sleep(5)
    code, said = pool.run("warden", "remove", pool.address("w1"), pool.address("w2"))
    if code == 0 or "--stopped" not in said:
        return True, f"the removal of wardens that are only cut off gave {code}: {said}"
    job("new = c.join_group('new', keep=3000)")
    pool.heal(cut)
    put, listed = (job.ask(it)["r"] for it in ("new.put(b'rows')", "len(list(old.parcels()))"))
    return (put, listed) != ("ok", "ok"), f"the removal gave {code}; then a put gives {put}, and a list {listed}"


main(trial)
