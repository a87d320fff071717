"""A client that reaches two of three wardens and every server can neither join, list, seal into nor close a group.

Promise: joins, lists, closes and a group's first seal on a server need "most wardens", and some need half of the
servers (docs/parcels.md, "What needs the wardens"; docs/promises.md, "When calls on groups wait"). Three wardens
survive one failure (docs/wardens.md).

Symptom: one link is cut, between the client and the warden that leads. For as long as that lasts, each of these calls
waits for its whole deadline, and says that "the wardens cannot decide at present". They can, and do so for every other
client. `keelring doctor` on any other machine passes.

Cause: a client sends its requests only to the leader itself (crates/protocol/src/council/caller.rs, `call_noting` and
`search`). No follower passes a request on, and the leader does not hand over for a client's sake.

`--control` cuts the link to a follower instead.
"""

import time

from _pool import CONTROL, Pool, SetUp, main


def trial() -> tuple[bool, str]:
    pool = Pool(servers=3)
    client, other = pool.client("c0", "timeout=10"), pool.client("c1")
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
