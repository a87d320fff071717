"""The pool carries on without data that is lost.

Symptom: three servers of four are gone for good, and none can be removed until blank nodes stand in for them.

Cause: they could vouch for each other if they came back. See journal/bug-draining-server-stopped-all-joins.md.

--control loses one.
"""
import keelring
from _pool import *


def test() -> tuple[bool, str]:
    pool = Pool(4, size="16MiB")
    for server in [3] if CONTROL else [1, 2, 3]:
        pool.must("server", "drain", server)
    for server in [3] if CONTROL else [1, 2, 3]:
        pool.stop(pool.nodes[server])
    code, said = pool.run("server", "remove", 3, "--force", "--stopped")
    return code != 0, said.splitlines()[-1]


main(test)
