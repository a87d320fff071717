"""Promise 6: a list of a group's parcels is complete, or comes with an error.

Symptom: a writer is cut off among its puts of pairs. A reader lists the group while it cannot reach one server, and
again while it cannot reach another. The second list lacks pairs that the first had, with no error.

Cause: a list that skips the second root's server cannot pair that root (journal/bug-listed-pair-had-one-root.md).

The cut must fall just before the put's last step, so the script tries up to twelve times. `--control` makes no cut.
"""

import re
import subprocess
import time

from _pool import CONTROL, Pool, main

PUT = "g.put_many([b'rows'] * 200, copies=2, timeout=3)[0].server"


def allow(pool: Pool, size: int) -> None:
    """Lets the writer send only so many more bytes."""
    pool.cuts[0] = f"ip saddr {pool.host('c0')[0]} quota over {size} bytes drop"
    pool.apply()


def trial() -> tuple[bool, str]:
    pool = Pool(servers=3, wardens=1, size="512MiB")
    reader, writer = pool.client("c1", "timeout=15"), pool.client("c0", "lease=600")
    for attempt in range(2 if CONTROL else 12):
        for it in reader, writer:
            it(f"g = c.join_group('job{attempt}', keep=600)")
        before = [it["sealed"] for it in pool.status()["servers"]]
        writer(PUT), allow(pool, 10**9)
        first = writer(PUT)
        sent = int(re.search(r"used (\d+) bytes", subprocess.getoutput("nft list ruleset"))[1])
        grown = [it["sealed"] - was for it, was in zip(pool.status()["servers"], before, strict=True)]
        second = max({0, 1, 2} - {first}, key=grown.__getitem__)
        allow(pool, 10**9 if CONTROL else sent - 4000 * (attempt + 1))
        put = writer.ask(PUT)["r"]
        cut_off = pool.cut(["c0"])
        reader("lists = []")
        for server in second, first, second:
            cut = pool.cut(["c1"], [f"n{server}"])
            reader("lists.append(set(g.parcels()))")
            pool.heal(cut), time.sleep(2)
        print(f"The put gave {put}, and the lists had", reader("list(map(len, lists))"), flush=True)
        if missing := reader("len(lists[0] - lists[1] | lists[1] - lists[2])"):
            return True, f"a list with no error lacks {missing} pairs that an earlier list had"
        pool.heal(0), pool.heal(cut_off), time.sleep(3)
    return False, "every list had the earlier list's pairs"


main(trial)
