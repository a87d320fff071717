"""Promise: a client uses only a few of the pool's servers, so its cost does not grow with the pool (docs/homes.md).

Symptom: the servers have host names, and a client loses them together with its resolver. It then has a thread for each
server of the pool, which can use up the threads that its program is allowed.

Cause: the client tries every server in place of its homes, and each lookup of a name has a thread of its own
(crates/verbs/src/handshake/dial.rs).

Control: the resolver answers.
"""

import os
import signal

from _pool import CONTROL, Pool, main, stop, until

SERVERS = 32
CLIENT = """
client = keelring.Client(POOL)
client.grab(1, timeout=30).close()
print("ready")
while True:
    try:
        client.grab(1, timeout=0.1).close()
    except keelring.KeelringError:
        pass
    time.sleep(0.1)
"""


def test() -> tuple[bool, str]:
    with Pool(SERVERS, "8MiB", named=True) as pool:
        pool.start(("--seats", 16, "--lease-s", 30))
        client = pool.python(CLIENT, env={"NAMES": pool.names("own")})
        assert client.stdout.readline() == "ready\n", pool.log("client")

        def threads() -> int:
            return len(os.listdir(f"/proc/{client.pid}/task"))

        before = threads()
        if not CONTROL:
            pool.names("own", "delay 100")
        for node in pool.nodes.values():
            stop(node, signal.SIGKILL)
        has_grown = until(lambda: threads() - before > SERVERS // 2, 20 if CONTROL else 60)
        return has_grown, f"the client has {threads() - before} more threads in a pool of {SERVERS} servers"


main(test)
