"""Promise: a process that cannot reach the leader has another warden pass its requests on (docs/wardens.md), and the
wardens obey the operator's current file.

Trigger: the followers restart during a change of key, so their connections to the leader prove the old operator's key.
After the change, an operator lacks only the link to the leader.
See journal/bug-relay-was-refused-after-a-change-of-key.md.

With --control the key is not changed.
"""

import signal
import time

from _pool import CONTROL, Pool, main


def trial() -> tuple[bool, str]:
    pool = Pool(servers=3)

    def leader() -> str | None:
        said = {it: pool.run("health", "--warden", pool.address(it))[1] for it in pool.wardens}
        return next((it for it in said if " leads" in said[it]), None)

    first = pool.until(leader, 30, "a leader")
    if not CONTROL:
        pool.must("key", "add")
    time.sleep(3)
    for warden in (it for it in pool.wardens if it != first):
        pool.kill(warden, signal.SIGTERM), pool.start(warden)
        pool.must("health", "--warden", pool.address(warden), tries=60)
    if not CONTROL:
        pool.must("key", "retire", "--wait-s", 30)
        pool.must("key", "status", tries=60)
    pool.cut(["op"], [pool.until(leader, 30, "a leader")])
    outcomes = [pool.run("limit", "8MiB") for _ in range(4)]
    refusals = [said.strip() for _, said in outcomes if "operator_key" in said]
    if not refusals and all(code for code, _ in outcomes):
        return True, f"no command got through a follower: {outcomes[0]}"
    return bool(refusals), f"{len(refusals)} of 4 commands through a follower were refused: {refusals[:1]}"


main(trial)
