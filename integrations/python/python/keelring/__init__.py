"""Borrow pooled remote memory, and share it between processes, without leaks.

>>> import keelring
>>> with keelring.LocalPool() as pool, pool.connect() as client:
...     with client.join_group("job") as group:
...         reference = group.put(b"shuffled rows")
...         client.read_parcel(reference)
b'shuffled rows'

Every call may be made from any thread, and releases the GIL while it waits for the pool.
"""

from keelring._native import PAGE_SIZE, Client, Group, LocalPool, Pages, ParcelRef
from keelring.errors import (
    BusyError,
    ClosedError,
    CorruptError,
    EvictedError,
    ForkedError,
    GroupEndedError,
    InDoubtError,
    InvalidError,
    KeelringError,
    LeaseLostError,
    LimitError,
    LostError,
    ParcelGoneError,
    PoolFullError,
    UnreachableError,
    UnusableError,
)
from keelring.files import ParcelWriter, Reader, Stream

__all__ = [
    "PAGE_SIZE",
    "BusyError",
    "Client",
    "ClosedError",
    "CorruptError",
    "EvictedError",
    "ForkedError",
    "Group",
    "GroupEndedError",
    "InDoubtError",
    "InvalidError",
    "KeelringError",
    "LeaseLostError",
    "LimitError",
    "LocalPool",
    "LostError",
    "Pages",
    "ParcelGoneError",
    "ParcelRef",
    "ParcelWriter",
    "PoolFullError",
    "Reader",
    "Stream",
    "UnreachableError",
    "UnusableError",
]
