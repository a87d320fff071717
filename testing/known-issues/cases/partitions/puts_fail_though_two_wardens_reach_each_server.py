"""Puts fail, and an ended group's pages stay, although two of three wardens and all clients reach every server.

Promise: a group's first seal on a server needs most wardens and half of the servers (docs/parcels.md). New data does
not wait for a silent server, and goes to another. A group's pages are back within 5 s of its end (promise 6). The
promises assume only that one of the wardens reaches the server.

Symptom: each warden lacks the link to a different server. For as long as that lasts, a new group's puts that choose
the leader's missing server wait for their whole deadline, and then fail, although the three other servers have room.
A close fails with `Unreachable`, and the group's pages on that server stay in use.

Cause: only the leader opens and ends shares (crates/control/src/leader/groups.rs, `enter`, and leader/shares.rs,
`collect`), and it hands over only to a warden that reaches *more* servers. A put that gets `Entered::Waits` repeats
that request until its deadline (crates/protocol/src/client/parcels/groups/entering.rs, `enter`), and turns to no other
server. So the puts fail in the same way when one server is cut off from all wardens, which `--all` shows.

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
