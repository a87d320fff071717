"""The settings, and each process's one connection to the pool."""

import asyncio
import contextlib
import dataclasses
import functools
import math
import os
import re
import socket
import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import ParamSpec, Self, TypeVar

import dask
from dask.utils import parse_timedelta

import keelring

POOL_ERRORS = keelring.KeelringError, OSError

_P = ParamSpec("_P")
_T = TypeVar("_T")
_connecting = threading.Lock()
_closers = ThreadPoolExecutor(64, "keelring-close")


@dataclasses.dataclass(frozen=True)
class Pool:
    """The scheduler sends this to the workers. The pool's key never travels through Dask."""

    file: str
    timeout: float
    keep: float
    linger: float
    copies: int = 1
    # A team's limit counts the groups that its clients have made, so both names begin with this.
    prefix: str = "dask"

    @classmethod
    def from_settings(cls, scheduler_id: str = "") -> Self:
        file = dask.config.get("keelring.pool-file", None)
        if not file or not isinstance(file, str | os.PathLike):
            raise ValueError("set keelring.pool-file to the path of the pool file on every machine")
        # Two copies spare a shuffle the loss of a server. One is the default, since two take twice
        # the memory and the writes. Choose two for costly inputs.
        # See journal/500-parts-keep-their-names.md.
        if str(copies := dask.config.get("keelring.copies", 1)) not in ("1", "2"):
            raise ValueError(f"keelring.copies must be 1 or 2, and is {copies!r}")
        return cls(
            os.path.abspath(os.path.expanduser(file)),
            timeout=_seconds("keelring.timeout", "15s"),
            keep=_seconds("keelring.keep", "30s"),
            linger=_seconds("keelring.linger", "5m"),
            copies=int(copies),
            prefix=_prefix(scheduler_id),
        )

    def client(self) -> keelring.Client:
        """A pool that was made anew has another file, and so gets another client.

        The last client serves while the file is of no use, as in the middle of a copy.
        """
        with _connecting:
            last = _last_client(self, os.getpid())
            try:
                last[:] = [_connect(self, Path(self.file).read_bytes(), os.getpid())]
            except POOL_ERRORS:
                if not last:
                    raise
            return last[0]

    def join(self, name: str, keep: float = 0.0) -> keelring.Group:
        return past_losses(self.client().join_group, name, keep=keep)


def past_losses(call: Callable[_P, _T], *args: _P.args, **options: _P.kwargs) -> _T:
    """Calls again after a lost lease, which is reported once and costs no parcel."""
    while True:
        with contextlib.suppress(keelring.LeaseLostError):
            return call(*args, **options)


async def close_apart(close: Callable[[], None]) -> None:
    """Closes can wait long for silent wardens. They must not take the threads of the loop."""
    await asyncio.get_running_loop().run_in_executor(_closers, close)


@functools.lru_cache(maxsize=4)
def _last_client(pool: Pool, process: int) -> list[keelring.Client]:
    return []


@functools.lru_cache(maxsize=4)
def _connect(pool: Pool, contents: bytes, process: int) -> keelring.Client:
    name = f"{pool.prefix}-{process}@{socket.gethostname()}"
    return keelring.Client(pool.file, name=name, timeout=pool.timeout)


def _prefix(scheduler_id: str) -> str:
    if (team := dask.config.get("keelring.team", None)) is None:
        return "dask"
    # Dask reads a variable of the environment that has only digits as a number.
    if not isinstance(team, str | int) or not re.fullmatch(r"[A-Za-z0-9_.-]{1,24}", str(team)):
        raise ValueError(
            "keelring.team must be 1 to 24 letters, digits, dots, hyphens or underscores, "
            f"and is {team!r}"
        )
    return f"{team}/dask-{scheduler_id.removeprefix('Scheduler-')[:8]}"


def _seconds(name: str, default: str) -> float:
    value = dask.config.get(name, default)
    with contextlib.suppress(LookupError, ValueError, AttributeError, TypeError):
        if 0 < (seconds := float(parse_timedelta(value))) < math.inf:
            return seconds
    raise ValueError(f"{name} must be a positive time, such as {default}, and is {value!r}")
