"""A program exits in order while a daemon thread is in a call."""

import subprocess
import sys

import pytest

import keelring

# The thread stays in Python code beneath the call, and asks for the GIL during a slow exit.
PROGRAM = """
import collections, fractions, functools, keelring, pathlib, sys, threading, time, types
client, inside = keelring.Client(sys.argv[1]), threading.Event()
group = client.join_group("job")

class Count:
    def __index__(self):
        return 1

class Lazy(list):
    def __iter__(self):
        yield b"rows"

class Eager(list):
    def __iter__(self):
        return iter([])

class Mortal(bytes):
    def __del__(self):
        pass

class Mortals(list):
    __iter__ = staticmethod(functools.partial(map, Mortal, [b"rows"]))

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
        "functools.partial(client.grab, Count())",
        "functools.partial(client.grab, timeout=fractions.Fraction(1))",
        "functools.partial(group.put, b'', copies=Count())",
        "functools.partial(group.put_many, collections.UserList())",
        "functools.partial(group.put_many, Lazy())",
        "functools.partial(group.put_many, Eager())",
        "functools.partial(group.put_many, Mortals())",
    ],
)
def test_a_daemon_thread_in_a_call_does_not_abort_the_exit(call: str) -> None:
    with keelring.LocalPool(2**25) as pool:
        command = [sys.executable, "-c", PROGRAM, str(pool.pool_file), call]
        assert subprocess.run(command, timeout=90).returncode == 0


# With so little address space, no thread gets its stack. The first ones use up the cached stacks.
OUT_OF_THREADS = """
import keelring, resource, sys, threading
client = keelring.Client(sys.argv[1])
pages, done = client.grab(100), threading.Event()
size = int(open("/proc/self/statm").read().split()[0]) * resource.getpagesize()
resource.setrlimit(resource.RLIMIT_AS, (size + (1 << 20), -1))
threading.stack_size(2 << 20)
try:
    while True:
        threading.Thread(target=done.wait, daemon=True).start()
except RuntimeError:
    client.close()
"""


def test_a_client_closes_in_a_process_that_is_out_of_threads() -> None:
    with keelring.LocalPool(2**25) as pool:
        command = [sys.executable, "-c", OUT_OF_THREADS, str(pool.pool_file)]
        assert subprocess.run(command, timeout=90).returncode == 0
