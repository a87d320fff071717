"""Promise: a silent server delays only what needs that server.

Trigger: the operator's way to one server of three leads to a port that never answers. `keelring doctor` runs, and
another server is added. Each connection to that port is one wait, so those are counted, which no load can change.
See journal/bug-doctor-waited-for-a-silent-server.md.

With --control the operator reaches all servers.
"""

import contextlib
import socket

from _pool import CONTROL, Pool, main


def test() -> tuple[bool, str]:
    pool = Pool(servers=3, size="64MiB")
    pool.start_node(3, spare=True)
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

    pool.run("doctor", "--pool", mine)
    doctor = waits()
    pool.must("server", "add", pool.at[3], "--pool", mine)
    addition = waits()
    return doctor > 9 or addition > 6, f"doctor waited {doctor} times, and the addition {addition} times"


main(test)
