"""Promise: joins, lists, closes and a group's first seal on a server need "most wardens" (docs/parcels.md).

Trigger: one link is cut, between the client and the warden that leads.
See journal/bug-client-needed-its-link-to-the-leader.md.

`--control` cuts the link to a follower instead.
"""

import time

from _pool import CONTROL, Pool, SetUp, main


def trial() -> tuple[bool, str]:
    pool = Pool(servers=3)
    client, other = pool.client("c0", "timeout=30"), pool.client("c1")
    client("old = c.join_group('old', keep=600)"), client("old.put(b'rows')")
    client("empty = c.join_group('empty', keep=600)")

    def follows(warden):
        return "follows" in pool.run("health", "--warden", pool.address(warden))[1]

    leaders = [it for it in pool.wardens if not follows(it)]
    if len(leaders) != 1:
        raise SetUp(f"the leaders are {leaders}")
    pool.cut(["c0"], [next(it for it in pool.wardens if (it in leaders) != CONTROL)])
    time.sleep(25)
    calls = {
        "join": "c.join_group('new')",
        "list": "old.parcels()",
        "first put": "empty.put(b'rows')",
        "close": "old.close()",
    }
    answers = {name: client.ask(code) for name, code in calls.items()}
    for name, answer in answers.items():
        print(name, answer)
    other("c.join_group('other').put(b'rows')"), client("c.grab(8).write(b'rows')")
    failed = [name for name, it in answers.items() if it["r"] != "ok"]
    return failed, (
        f"25 s and more after a cut from one of three wardens, these calls failed: {failed or 'none'}. "
        f"Another client's calls worked, and doctor exited with {pool.run('doctor')[0]}."
    )


main(trial)
