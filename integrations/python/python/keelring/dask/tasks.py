"""The map and reduce tasks, which run on Dask's workers."""

import contextlib
import functools
import io
import os
import pickle
from collections.abc import Callable, Hashable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any, TypeVar

import numpy as np
import pandas as pd
from dask.dataframe.dispatch import concat
from dask.dataframe.utils import strip_unknown_categories

import keelring
from keelring.dask import partitioning

# Where one block is. An index has a row of these for each output partition.
_LOCATION = np.dtype([("parcel", "V32"), ("offset", "<u8"), ("size", "<u8")])

_T = TypeVar("_T")


class NotStored(Exception):
    """The pool did not take some rows, for the reason that is this exception's argument."""


@contextlib.contextmanager
def storing() -> Iterator[None]:
    """Sets the pool's errors apart from those of the user's tasks, which may be of any type."""
    try:
        yield
    except (keelring.KeelringError, OSError) as error:
        raise NotStored(error) from error


def past_losses(call: Callable[..., _T], *args: Any, **options: Any) -> _T:
    """Calls again after a lost lease. That is old news to tasks, which keep no pages."""
    while True:
        # Each lost lease is reported only once.
        with contextlib.suppress(keelring.LeaseLostError):
            return call(*args, **options)


@dataclass(frozen=True)
class Job:
    """What a task must know of its exchange. The pool's key is not part of that."""

    pool_file: str
    group: str
    full_wait: float

    def client(self) -> keelring.Client:
        """Returns the client that all tasks of this process share."""
        return _connect(self.pool_file, Path(self.pool_file).read_bytes(), os.getpid())

    def put(self, group: keelring.Group, data: Any) -> keelring.ParcelRef:
        """Stores a parcel."""
        return past_losses(group.put, data, full_wait=self.full_wait)


@functools.lru_cache(maxsize=4)
def _connect(pool_file: str, contents: bytes, process: int) -> keelring.Client:
    """The last two arguments give a changed pool file, and a forked child, a new client."""
    return keelring.Client(pool_file)


@dataclass(frozen=True)
class PartitionWriter:
    """The map task."""

    job: Job
    stage: str
    keys: list[Hashable]
    npartitions: int
    side: int = 0

    __name__ = "keelring-write"

    def __call__(self, frame: Any) -> Any:
        """Seals a partition's blocks into a parcel. Returns their locations and `side` as bytes."""
        locations: Any = np.zeros(self.npartitions, _LOCATION)
        file = io.BytesIO()
        for target, block in partitioning.split(frame, self.keys, self.npartitions):
            start = file.tell()
            pickle.dump(block, file, protocol=5)
            locations[["offset", "size"]][target] = start, file.tell() - start
        if file.tell():
            # Only the driver keeps the group alive, because workers outlive jobs. A worker is a
            # member just while it writes, and asks for no keep time. If this task runs after the
            # group has ended, it therefore makes a new group that expires after one lease.
            with storing(), past_losses(self.job.client().join_group, self.job.group) as group:
                locations["parcel"] = bytes(self.job.put(group, file.getbuffer()))
        return pd.Series(np.append(locations.view(np.uint8), np.uint8(self.side)))


def make_index(outputs: list[Any]) -> Any:
    """Arranges the map tasks' results so that a reduce task reads its locations in one piece.

    The index is itself a parcel, so the task graph does not grow with the number of blocks.
    """
    return np.stack([output.to_numpy().view(_LOCATION) for output in outputs], axis=1).tobytes()


@dataclass(frozen=True)
class PartitionReader:
    """The reduce task."""

    job: Job
    index: keelring.ParcelRef
    map_count: int
    meta: Any

    def __call__(self, partition: int) -> Any:
        """Reads every block of one output partition. It raises if any of them is missing."""
        client = self.job.client()
        row: Any = np.empty(self.map_count, _LOCATION)
        past_losses(client.read_parcel_into, self.index, row, offset=partition * row.nbytes)
        reads = [
            (keelring.ParcelRef(parcel), np.empty(size, np.uint8), offset)
            for parcel, offset, size in row.tolist()
            if size
        ]
        past_losses(client.read_parcels_into, reads)
        blocks = [pickle.loads(buffer) for _, buffer, _ in reads]
        del reads
        return concat(blocks) if blocks else strip_unknown_categories(self.meta)


@dataclass(frozen=True)
class Joiner:
    """The reduce task of a join."""

    left: PartitionReader
    right: PartitionReader
    join: Callable[[Any, Any], Any]

    def __call__(self, partition: int) -> Any:
        return self.join(self.left(partition), self.right(partition))
