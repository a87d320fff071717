"""Promise: "A process with an older pool file learns of changes from any server that it still lists."

Symptom: server 0 was retired long ago, and every machine got that file. The operator then grows the other servers one
at a time, as docs/operations.md says. Each keeps its address, but silently gets the next lower number. The clients'
file lists exactly the pool's addresses, and at no time lacked a running member. Yet no new client can connect with it.

Cause: crates/protocol/src/admin/add.rs:155 gives a blank node the lowest free number, and not the one that its address
has had. A process that finds another number of its own pool at an address does not read the map there
(crates/protocol/src/admin/operator.rs:171, and the client's connect).

--control retires the last server in place of the first.
"""

from _pool import *


def test():
    import keelring

    pool = Pool(4)
    retired = 3 if CONTROL else 0

    def retire(node):
        pool.must("server", "drain", pool.at[node])
        pool.must("server", "remove", pool.at[node], "--wait-s", 30)
        pool.stop(pool.nodes.pop(node), signal.SIGTERM)
        pool.wipe(node)

    retire(retired)
    shutil.copy(pool.file, older := pool.dir / "clients.toml")
    pool.size = "256MiB"
    for node in list(pool.nodes):
        retire(node)
        pool.start_node(node, spare=True)
        print(pool.must("server", "add", pool.at[node]))
    try:
        keelring.Client(older, timeout=10).grab(1)
    except keelring.KeelringError as error:
        print(pool.run("status", "--pool", older)[1])
        return True, f"a file that lists every server of the pool gives: {error}"
    return False, "a client with the older file got a page"


main(test)
