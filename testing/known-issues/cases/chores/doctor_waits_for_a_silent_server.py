"""Promise: a silent server delays only what needs that server.

Symptom: one server of three is paused. `keelring doctor` takes about 10 s, and so does the addition of another server.

With --control no server is paused.
"""

import signal
import time

from _pool import CONTROL, Pool, main


def test() -> tuple[bool, str]:
    pool = Pool(servers=3, size="64MiB")
    pool.start_node(3, spare=True)
    if not CONTROL:
        pool.nodes[0].send_signal(signal.SIGSTOP)
    began = time.monotonic()
    pool.run("doctor")
    between = time.monotonic()
    pool.must("server", "add", pool.at[3])
    doctor, addition = between - began, time.monotonic() - between
    return max(doctor, addition) > 8, f"doctor took {doctor:.0f} s, and the addition {addition:.0f} s"


main(test)
