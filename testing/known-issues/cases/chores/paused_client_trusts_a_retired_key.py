"""Promise: once `key status` passes, nobody trusts the retired key.

Symptom: a client is paused until it has no lease, and its file keeps both keys. The warden restarts meanwhile.
`key status` passes, and the client then wakes and writes to a node that has only the retired key.

Cause: the wardens know such a client only by its connection to them.

With --control the warden keeps running.
"""

import shutil
import signal
import subprocess
import sys
import time

from _pool import CONTROL, Pool, main, sleep_until

CLIENT = """
import contextlib, keelring, sys, time
client = keelring.Client(sys.argv[1])
print(flush=True)
input()
while True:
    with contextlib.suppress(keelring.KeelringError):
        client.grab(1, timeout=1).write(b"confidential")
    time.sleep(0.2)
"""


def test() -> tuple[bool, str]:
    pool = Pool(1, size="32MiB")
    retired = shutil.copy(pool.file, pool.dir / "retired.toml")
    pool.must("key", "add")
    line = [sys.executable, "-c", CLIENT, shutil.copy(pool.file, pool.dir / "both.toml")]
    pool.children.append(client := subprocess.Popen(line, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0))
    assert client.stdout.readline()
    client.send_signal(signal.SIGSTOP)
    if not CONTROL:
        pool.stop(pool.wardens[0]), pool.start_warden(0)
    pool.stop(pool.nodes[0]), pool.start_node(0)
    time.sleep(15)
    code, said = pool.run("key", "retire")
    if code != 0:
        assert "if they are paused" in said, said
        # An operator can still take the key out by hand.
        lines = pool.file.read_text().splitlines(keepends=True)
        pool.file.write_text("".join(line for line in lines if not line.startswith("old_key")))
    if not sleep_until(lambda: pool.run("key", "status")[0] == 0, 10):
        return False, f"key status fails: {pool.run('key', 'status')[1]}"
    pool.stop(pool.nodes[0]), pool.stop(pool.wardens[0])
    pool.start_node(0, "--pool", retired), pool.start_warden(0, "--pool", retired)
    client.send_signal(signal.SIGCONT)
    client.stdin.write(b"\n")
    if sleep_until(lambda: b"confidential" in pool.region(0).read_bytes(), 15, 0.5):
        return True, "key status passed, and a client then wrote to a node that has only the retired key"
    return False, "the client refused that node"


main(test)
