"""Promise 6: a crashed job's pages are back within 5 s after its lease and its keep time.

A job with a keep time of 25 s crashes, and a server reboots 15 s later. The keep time goes on.

That server's count of members' comebacks is lost with it, but a member that has ended cannot have come back.
Control: no server reboots.
"""

import time

from _crash import crash_a_job, has_ended
from _pool import Pool, main


def trial(control: bool) -> tuple[bool, str]:
    pool = Pool(3, size="32MiB", flags=("--seats", 32))
    crash_a_job(pool, keep=25)
    time.sleep(15)
    if not control:
        pool.kill(0)
    time.sleep(8)
    if not control:
        pool.reboot(0)
        pool.run("format", "--server", 0, "--seats", 32, "--lease-s", 4)
    if has_ended(pool, 17):
        return False, "the group has ended"
    return True, "the group is still there after 40 s"


main(trial)
