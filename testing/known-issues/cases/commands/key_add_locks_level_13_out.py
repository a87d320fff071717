"""Promise: until `keelring upgrade`, any process can be of the old release (docs/upgrading.md), and a pool below level
14 keeps its operator's key (docs/operations.md).

Trigger: a pool of level 13 is stopped, and `key add --force` runs. A node of level 13 must start with the new file.
With --wardens-run only the nodes are down, and the wardens have this release.
See journal/bug-key-add-locked-level-13-out.md.

Control: the pool runs during `key add`.
"""

import signal
import sys

import _pool
from _pool import CONTROL, Pool, main

NEW, OLD = _pool.BIN, _pool.LEVEL_13_BIN


def test() -> tuple[bool, str]:
    _pool.BIN = OLD
    pool = Pool(2)
    wardens_run = "--wardens-run" in sys.argv
    if wardens_run:
        pool.binary = NEW
        for warden in range(3):
            pool.stop(pool.wardens[warden], how=signal.SIGTERM), pool.start_warden(warden)
        pool.await_wardens(3)
        pool.binary = OLD
    if not CONTROL:
        pool.stop(*pool.nodes.values(), *(() if wardens_run else pool.wardens.values()), how=signal.SIGTERM)
    code, _ = pool.tell("key", "add", *(() if wardens_run or CONTROL else ("--force",)), binary=NEW)
    if CONTROL:
        pool.stop(*pool.nodes.values(), how=signal.SIGTERM)
    is_up = pool.start_node(0, may_refuse=True)
    why = "" if is_up else pool.log("node0")[-400:]
    return code != 0 or not is_up, f"key add gave {code}; a node of level 13 starts: {is_up}; {why}"


main(test)
