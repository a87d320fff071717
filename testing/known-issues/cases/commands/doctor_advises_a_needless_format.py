"""Promise: a command's advice is true.

Symptom: after a power cut, `keelring doctor` says to run `keelring format`. Nobody does, and the wardens format the
servers themselves a few seconds later.

Control: the wardens see no reboot, so the servers stay blank and the advice is needed.
"""

import time

from _pool import CONTROL, Pool, main, until


def test() -> tuple[bool, str]:
    pool = Pool(3, size="64MiB", wardens=1)
    time.sleep(3)
    pool.stop(*pool.nodes.values(), *pool.wardens.values())
    if not CONTROL:
        (pool.dir / "boot").write_text("second")
    for node in pool.at:
        pool.wipe(node), pool.start_node(node)
    pool.start_warden(0)
    is_advised = "run `keelring format" in pool.tell("doctor")[1]
    is_back = bool(until(lambda: pool.run("status")[0] == 0, 40, pause=1))
    return is_advised and is_back, f"doctor advised a format: {is_advised}; the pool came back without: {is_back}"


main(test)
