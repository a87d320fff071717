"""Promise 6: a crashed job's pages are back within 5 s after its lease and its keep time.

One server of three is dead before a job begins. The job is killed, and its group ends in time.

The wardens have seen its end, so it cannot be running behind that server.
Control: all servers run.
"""

from _crash import crash_a_job, has_ended
from _pool import Pool, main


def trial(control: bool) -> tuple[bool, str]:
    pool = Pool(3, size="32MiB", flags=("--seats", 32))
    if not control:
        pool.kill(0)
    crash_a_job(pool, keep=4)
    if has_ended(pool, 20):
        return False, "the group has ended"
    return True, "the group is still there after 20 s"


main(trial)
