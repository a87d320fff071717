"""Promise: no call aborts its process.

A program ends while a daemon thread's `grab` is running its argument's `__index__`. It dies of SIGABRT.

Cause: PyO3 calls that method from Rust. Python ends the thread with `pthread_exit`, whose unwinding Rust cannot pass.
Control: the thread converts the argument before the call.
"""

import signal
import subprocess
import sys

from _pool import CONTROL, Pool, main

PROGRAM = """
import operator, resource, sys, threading, time, types
import keelring

class Count:
    def __index__(self) -> int:
        is_inside.set()
        while True:
            time.sleep(0.001)

class SlowExit:
    def __del__(self, sleep=time.sleep) -> None:
        sleep(1)

resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
client, is_inside = keelring.Client(sys.argv[1]), threading.Event()
sys.modules["slow"] = types.ModuleType("slow")
sys.modules["slow"].exit = SlowExit()
call = operator.index if sys.argv[2] == "True" else client.grab
threading.Thread(target=call, args=[Count()], daemon=True).start()
assert is_inside.wait(10)
"""


def test() -> tuple[bool, str]:
    with Pool(size="64MiB") as pool:
        done = subprocess.run([sys.executable, "-c", PROGRAM, pool.file, str(CONTROL)], timeout=30)
        if done.returncode == -signal.SIGABRT:
            return True, "the program died of SIGABRT at its exit"
        done.check_returncode()
        return False, "the program exited with 0"


main(test)
