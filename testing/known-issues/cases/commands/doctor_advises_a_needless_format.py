"""Promise: a command's advice is true.

Trigger: a power cut, after which the wardens format the servers themselves. `doctor` must advise a format only for a
server that stays blank. See journal/bug-doctor-advised-a-needless-format.md.

Control: the wardens see no reboot, so the servers stay blank and the advice is needed.
"""

import time

from _pool import CONTROL, Pool, main, until

# All that may lead up to the advice: from a blank server, from the leader, and while the wardens format.
PATIENT = (
    "wait a minute for the wardens to format it. If it stays blank, ",
    "For one that stays blank or on another region, run ",
    "its format is unfinished; wait for it, or run ",
)


def test() -> tuple[bool, str]:
    pool = Pool(3, size="64MiB", wardens=1)
    time.sleep(3)
    pool.stop(*pool.nodes.values(), *pool.wardens.values())
    if not CONTROL:
        (pool.dir / "boot").write_text("second")
    for node in pool.at:
        pool.wipe(node), pool.start_node(node)
    pool.start_warden(0)
    advice = [it for it in pool.tell("doctor")[1].splitlines() if "`keelring format" in it]
    if CONTROL:
        return not any("If it stays blank, `keelring format" in it for it in advice), f"doctor says: {advice}"
    is_hasty = not all(it.partition("`keelring format")[0].endswith(PATIENT) for it in advice)
    is_back = bool(until(lambda: pool.run("status")[0] == 0, 90, pause=1))
    return is_hasty or not is_back, f"doctor advised a format at once: {is_hasty}; the pool came back: {is_back}"


main(test)
