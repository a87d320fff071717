"""A program exits in order while a daemon thread is in a call."""

import subprocess
import sys

import pytest

import keelring

# The thread stays in Python code beneath the call, and asks for the GIL during a slow exit.
PROGRAM = """
import functools, keelring, pathlib, sys, threading, time, types
client, inside = keelring.Client(sys.argv[1]), threading.Event()
group = client.join_group("job")
call = eval(sys.argv[2])

def stay(frame, event, argument):
    inside.set()
    while True:
        time.sleep(0.001)

def run():
    sys.settrace(stay)
    call()

class Slow:
    def __del__(self, sleep=time.sleep):
        sleep(0.2)

sys.modules["slow"] = types.ModuleType("slow")
sys.modules["slow"].slow = Slow()
threading.Thread(target=run, daemon=True).start()
inside.wait()
"""


@pytest.mark.parametrize(
    "call",
    [
        "client.stats",
        "client.space",
        "client.stream",
        "group.writer",
        "functools.partial(client.stream, overflow=pathlib.Path('.'))",
        "functools.partial(keelring.Client, pathlib.Path(sys.argv[1]))",
    ],
)
def test_a_daemon_thread_in_a_call_does_not_abort_the_exit(call: str) -> None:
    with keelring.LocalPool(2**25) as pool:
        command = [sys.executable, "-c", PROGRAM, str(pool.pool_file), call]
        assert subprocess.run(command, timeout=90).returncode == 0
