"""Promise: once `key status` passes, nobody trusts the retired key.

A client sleeps until it has no seat and no session, and its file keeps both keys. If `key status` passed,
the client could wake and write to a node that has only the retired key.

The wardens must know it by its connection for pleas (journal/bug-retired-key-was-still-trusted.md).
Control: the client does not sleep.
"""

import re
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


def has_met_the_warden(pool: Pool, process: int) -> bool:
    """The client connects to it in the background. Their handshake is over once the connection has fallen quiet."""
    line = ["ss", "--tcp", "--processes", "--info", "--oneline", "dst", pool.warden_at[0]]
    own = [it for it in subprocess.check_output(line, text=True).splitlines() if f"pid={process}," in it]
    return any(int(quiet_ms) > 5000 for it in own for quiet_ms in re.findall(r"lastsnd:(\d+)", it))


def test() -> tuple[bool, str]:
    pool = Pool(1, size="32MiB")
    retired = shutil.copy(pool.file, pool.dir / "retired.toml")
    pool.must("key", "add")
    line = [sys.executable, "-c", CLIENT, shutil.copy(pool.file, pool.dir / "both.toml")]
    pool.children.append(client := subprocess.Popen(line, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0))
    assert client.stdout.readline()
    assert sleep_until(lambda: has_met_the_warden(pool, client.pid), 30), "the client never connected to the warden"
    if not CONTROL:
        client.send_signal(signal.SIGSTOP)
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
