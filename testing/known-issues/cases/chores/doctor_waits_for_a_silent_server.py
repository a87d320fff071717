"""Promise: a silent server delays only what needs that server.

Trigger: the operator's way to one server of three leads to a port that never answers. `keelring doctor` runs, and
another server is added. Each connection to that port is one wait, so those are counted. Load can add some, since a
step is then repeated, so the best of up to six runs is judged. See journal/bug-doctor-waited-for-a-silent-server.md.

With --control the operator reaches all servers.
"""

import contextlib
import socket

from _pool import CONTROL, Pool, main

DOCTORS_WAITS, ADDITIONS_WAITS = 6, 5


def test() -> tuple[bool, str]:
    pool = Pool(servers=3, size="64MiB")
    silent = socket.create_server(("127.0.0.1", 0), backlog=128)
    silent.setblocking(False)
    route = pool.at[0] if CONTROL else f"127.0.0.1:{silent.getsockname()[1]}"
    (mine := pool.dir / "mine.toml").write_text(pool.file.read_text().replace(pool.at[0], route))

    def waits() -> int:
        count = 0
        with contextlib.suppress(BlockingIOError):
            while silent.accept():
                count += 1
        return count

    doctor, addition = [], []
    for _ in range(6):
        pool.run("doctor", "--pool", mine)
        doctor.append(waits())
        if doctor[-1] <= DOCTORS_WAITS:
            break
    for spare in range(3, 9):
        pool.start_node(spare, spare=True)
        pool.must("server", "add", pool.at[spare], "--pool", mine)
        addition.append(waits())
        if addition[-1] <= ADDITIONS_WAITS:
            break
    is_slow = doctor[-1] > DOCTORS_WAITS or addition[-1] > ADDITIONS_WAITS
    return is_slow, f"doctor waited {doctor} times, and the addition {addition} times"


main(test)
