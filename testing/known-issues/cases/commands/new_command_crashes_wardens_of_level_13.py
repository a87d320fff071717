"""Promise: two adjacent releases can run together (docs/upgrading.md), and bytes from the network harm no process.

Trigger: the nodes and wardens have level 13, and this release's command formats a new pool, or converts one of an
earlier format. It must refuse and name the remedy, and the command of level 13 must then succeed.
See journal/bug-new-command-crashed-wardens-of-level-13.md.

Control: only the command of level 13 runs.
"""

import re

import _pool
from _pool import CONTROL, Pool, main, until

NEW, _pool.BIN = _pool.BIN, _pool.LEVEL_13_BIN


def flaws(pool: Pool, *line: str) -> list[str]:
    if not until(lambda: re.search(r":\d+ leads", pool.run("doctor")[1]), 90):
        raise RuntimeError("no warden leads")
    found = []
    if not CONTROL:
        code, said = pool.tell(*line, binary=NEW)
        if code == 0 or "have an earlier release" not in said:
            found.append(f"the new `{line[0]}` gave {code}: {said}")
    if code := pool.tell(*line)[0]:
        found.append(f"the old `{line[0]}` gave {code}")
    found += [f"warden {it} panicked" for it in pool.wardens if "panicked at" in pool.log(f"warden{it}")]
    pool.close()
    return found


def test() -> tuple[bool, str]:
    new = Pool(2, start=False)
    for node in new.at:
        new.start_node(node)
    for warden in new.warden_at:
        new.start_warden(warden)
    found = flaws(new, "format", "--seats", "32")
    old = Pool(2, old=True)
    old.install_this_release()
    found += flaws(old, "upgrade")
    return bool(found), "; ".join(found) or "no warden panicked, and the old command did both"


main(test)
