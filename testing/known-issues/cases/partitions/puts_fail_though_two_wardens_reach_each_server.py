"""An ended group's pages stay, although two of three wardens and all clients reach every server.

Promise: a group's pages are back within 5 s of its end (promise 6). The promises assume only that one of the wardens
reaches the server.

Symptom: each warden lacks the link to a different server. For as long as that lasts, a close fails with `Unreachable`,
and the group's pages on the leader's missing server stay in use.

Cause: only the leader ends shares (crates/control/src/leader/shares.rs, `collect`), and it hands over only to a warden
that reaches *more* servers.

A new group's puts must turn to other servers (journal/bug-puts-failed-at-a-server-that-the-leader-lacked.md). `--all`
judges only those, with one server cut off from all wardens.

`--control` cuts only the leader from one server, so that it can hand over.
"""

import sys
import time

from _pool import CONTROL, Pool, main


def trial() -> tuple[bool, str]:
    pool = Pool(servers=4)
    job = pool.client("c0", "timeout=5")
    job("old = c.join_group('old', keep=600)")
    job("[old.put(bytes(200000), one_server=True) for _ in range(40)] and None")

    def follows(warden):
        return "follows" in pool.run("health", "--warden", pool.address(warden))[1]

    for i, warden in enumerate(pool.wardens):
        if not CONTROL or not follows(warden):
            pool.cut([warden], ["n0" if "--all" in sys.argv else f"n{i}"])
    time.sleep(25)
    job("new = c.join_group('new', keep=600)")
    puts = [job.ask("new.put(bytes(200000), one_server=True)") for _ in range(16)]
    failed = [it for it in puts if it["r"] != "ok"]
    print(failed[:1])
    closed = job.ask("old.close()")["r"]
    time.sleep(15)
    left = sum(it["pages"] for it in pool.status()["groups"] if it["name"] == "old")
    return failed or left and "--all" not in sys.argv, (
        f"{len(failed)} of {len(puts)} puts failed. The close gave {closed}, and 15 s later that group still had "
        f"{left} pages."
    )


main(trial)
