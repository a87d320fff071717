"""Promise: "`evict` and `group end` ask for confirmation, and wait until the pages are back."

Symptom: after a drain, `status` lists the group `keelring:indexes`. `group end` of that name shows what it "will lose",
says "The group has ended, and its pages are back", and exits with 0. The group lives on with all its pages. It is right
to keep that group, but the command should refuse.

Cause: the leader ignores the close (crates/protocol/src/map/groups/names.rs:88) with a reply that means "done", and
crates/cli/src/group.rs:58-62 believes that.

--control ends the job's group.
"""

from _pool import *


def test():
    import keelring

    pool = Pool(3)
    with keelring.Client(pool.file) as client:
        server = client.join_group("job", keep=600).put(b"rows").server
    pool.must("server", "drain", server)
    pool.must("server", "remove", server, "--wait-s", 30)
    name = "job" if CONTROL else "keelring:indexes"
    code, said = pool.run("group", "end", name, "--yes")
    pages = sum(it["pages"] for it in pool.status()["groups"] if it["name"] == name)
    return code == 0 and pages, f"exit {code}, {said.splitlines()[-1]!r}, and {name} has {pages} pages"


main(test)
