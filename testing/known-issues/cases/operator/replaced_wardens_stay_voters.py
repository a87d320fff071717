"""docs/wardens.md: three wardens survive one failure, and a standby replaces a voter that has been silent for 10 s.

Symptom: three wardens move to new machines, one at a time: start the new one, wait for `health --warden`, stop the old
one. There are never more than four, and each one that stops has a healthy standby. Yet the pool ends with FIVE voters,
two of them dead, for good. 70 s later one warden is restarted, and the three running wardens never get a leader again.

Cause: crates/warden/src/plan.rs counts a voter that has been silent for under 10 s as `heard`, so 2 living voters + 1 dead
+ 2 standbys raise the voters to five. Nothing lowers that number.

The trigger is that the second new warden starts 2 s after the first stop. --control waits 12 s there.
"""
import re
from _pool import *


def test():
    pool = Pool(3, size="16MiB", wardens=3)
    voters = lambda: re.findall("voters up.*", pool.run("doctor")[1])
    for old in range(3):
        pool.start_warden(old + 3)
        if not sleep_until(lambda: pool.health(old + 3)[0] == 0, 40):
            raise RuntimeError(pool.health(old + 3))
        pool.stop(pool.wardens.pop(old), signal.SIGTERM)
        time.sleep(12 if CONTROL or old else 2)
        print(voters())
    time.sleep(70)
    print(pool.run("doctor")[1].partition("the wardens\n")[2])
    said, healthy = voters(), [pool.health(it)[0] == 0 for it in pool.wardens]
    pool.stop(pool.wardens[3], signal.SIGTERM)
    pool.start_warden(3)
    if sleep_until(lambda: pool.run("limit", 1234)[0] == 0, 40):
        return False, f"{said}; the wardens decide after the restart"
    return True, f"{said}, healthy: {healthy}; 40 s after one restart three running wardens have no leader: {pool.health(4)[1]}"


main(test)
