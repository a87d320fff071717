"""The exceptions, grouped by what the caller can do about them. Each message names a remedy."""

from __future__ import annotations

from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from collections.abc import Sequence

    from keelring._native import ParcelRef


class KeelringError(Exception):
    """The base of every exception that the pool raises."""

    made: Sequence[ParcelRef | None] = ()
    """After `Group.put_many`, the reference of each buffer that is known to be a parcel."""


class BusyError(KeelringError, TimeoutError):
    """The call could not finish in time. Trying again may work."""


class UnreachableError(BusyError):
    """A server does not answer. Its pages are intact if it comes back with its memory."""


class PoolFullError(KeelringError):
    """The pool has too few free pages, or no room for another parcel or group."""


class LimitError(PoolFullError):
    """The client or the group holds as many pages as the pool's operator allows."""


class LostError(KeelringError):
    """The data no longer exists. Trying again will not help; compute it again."""


class LeaseLostError(LostError):
    """This process was silent for a whole lease, or a server lost its memory."""


class EvictedError(LostError):
    """An operator has evicted this client, and it will not rejoin the pool."""


class ParcelGoneError(LostError):
    """The parcel was freed, its group ended, or every server that had it lost its memory."""


class GroupEndedError(LostError):
    """The group was closed or has expired, so nothing can be added to it."""


class CorruptError(LostError):
    """The stored bytes fail their checksum."""


class InDoubtError(BusyError, LostError):
    """A seal has run out of time, and may have made its parcel. `Group.parcels` shows whether.

    It is also a `LostError`, because the writer or the pages are used up either way.
    """


class UnusableError(KeelringError):
    """A server answers, but has another key, belongs to another pool, or is not formatted."""


class InvalidError(KeelringError, ValueError):
    """An argument or the pool file is wrong. Nothing was changed."""


class ClosedError(KeelringError, ValueError):
    """The object or its client has been closed."""


class ForkedError(KeelringError, RuntimeError):
    """The object was inherited through `fork`. The child must connect a client of its own."""
