"""Promise: a retired key admits nobody, a node must prove the key, and a running process
notices a change of the keys within 2 s.

Symptom: long after its file has lost the old key, a running client begins a session with a node
that has only that key, and writes its pages' bytes there. A new client refuses that node.

Cause: crates/keelring/src/runtime/keys.rs:28 reads the file only when a command asks, or a node
refuses. `key retire` asks before it removes the key (crates/cli/src/key.rs:92 and :102), and nobody
refuses a client that has both. In the control, a later `key status` makes the client read its file.
"""
import keelring
from _pool import *


def test():
    pool = Pool(servers=1)
    shutil.copy(pool.file, retired := pool.dir / "retired.toml")
    client = keelring.Client(pool.file, timeout=2)
    pages = client.grab(1)
    pool.must("key", "add")
    pool.must("key", "retire")
    if CONTROL:
        pool.must("key", "status")
    time.sleep(10)
    pool.stop(pool.nodes[0])
    pool.start_node(0, "--pool", retired)
    secret = os.urandom(32)

    def has_leaked():
        with contextlib.suppress(keelring.KeelringError):
            pages.write(secret)
        return secret in pool.region(0).read_bytes()

    if sleep_until(has_leaked, 8, 0.5):
        return True, "10 s after its file lost the old key, a client wrote to a node that has only that key"
    return False, "the client refused the node that has only the retired key"


main(test)
