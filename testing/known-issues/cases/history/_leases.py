"""For the cases whose subject is the default lease."""

from typing import Any

import _pool


class Pool(_pool.Pool):
    """A small pool with three wardens, whose format names no lease."""

    def __init__(self, servers: int) -> None:
        super().__init__(servers, 3, 0, "48MiB")

    def until(self, *args: Any, seconds: float = 20) -> None:
        super().until(*(("format", "--seats", 64) if args[0] == "format" else args), seconds=seconds)


def holders(pool: _pool.Pool) -> list[str]:
    """The names of the clients that hold pages."""
    return sorted({client["name"] for client in pool.status()["clients"] if client["pages"]})
