"""Moves running programs, with all their threads and children, to other cores."""

import os
from collections import defaultdict
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path


def threads(leaders: set[int]) -> Iterator[int]:
    """The threads of these process groups, and of their descendants."""
    children: dict[int, list[int]] = defaultdict(list)
    found: list[int] = []
    for process in map(int, filter(str.isdigit, os.listdir("/proc"))):
        with suppress(OSError):
            parent, group = map(int, Path(f"/proc/{process}/stat").read_bytes().rpartition(b")")[2].split()[1:3])
            (found if group in leaders else children[parent]).append(process)
    for process in found:
        found += children[process]
        with suppress(OSError):
            yield from map(int, os.listdir(f"/proc/{process}/task"))


def is_linker(thread: int) -> bool:
    """LLD counts its cores more than once, and can crash if that number has grown. It ends within seconds."""
    with suppress(OSError), open(f"/proc/{thread}/cmdline", "rb") as arguments:
        return arguments.read().split(b"\0")[0].endswith(b"lld")
    return False


def confine(leaders: set[int], cores: set[int]) -> None:
    """A thread may start another just before it is moved, so this repeats until it finds none to move."""
    has_moved = bool(leaders)
    while has_moved:
        has_moved = False
        for thread in threads(leaders):
            with suppress(ProcessLookupError, PermissionError):
                if os.sched_getaffinity(thread) != cores and not is_linker(thread):
                    os.sched_setaffinity(thread, cores)
                    has_moved = True
