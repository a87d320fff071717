"""The results of the transfer tasks and of the barrier, which say where each block is."""

import dataclasses
from typing import Any, NamedTuple

import numpy as np
from dask.typing import Key

import keelring
from keelring.dask.pool import Pool, past_losses


class Overflow(NamedTuple):
    """Bytes that the pool did not take, and that a worker keeps."""

    worker: str
    name: str


Place = keelring.ParcelRef | Overflow


@dataclasses.dataclass(frozen=True, eq=False)
class Receipt:
    """Where one input's blocks are. Output `n` has those from `offsets[n]` to `offsets[n + 1]`."""

    run_id: int
    # The task that made this, and the scheduler's number for that run of the task.
    attempt: tuple[Key, int]
    partition: Any
    place: Place
    offsets: np.ndarray
    digest: bytes

    def __sizeof__(self) -> int:
        return int(self.offsets.nbytes)


class Block(NamedTuple):
    partition: Any
    place: Place
    start: int
    size: int


@dataclasses.dataclass(frozen=True, eq=False)
class Manifest:
    """All the receipts. `offsets` has a column for each, and is in a parcel if it is large."""

    run_id: int
    inputs: tuple[tuple[Any, Place], ...]
    offsets: np.ndarray | keelring.ParcelRef

    def blocks(self, output: int, pool: Pool) -> list[Block]:
        """The blocks of one output that are not empty."""
        if isinstance(self.offsets, keelring.ParcelRef):
            rows: np.ndarray = np.empty((2, len(self.inputs)), np.int64)
            read = pool.client().read_parcel_into
            past_losses(read, self.offsets, rows, offset=output * rows[0].nbytes)
        else:
            rows = self.offsets[output : output + 2]
        spans = zip(self.inputs, *rows.tolist(), strict=True)
        return [Block(at, place, a, b - a) for (at, place), a, b in spans if b > a]

    def __sizeof__(self) -> int:
        inline = 0 if isinstance(self.offsets, keelring.ParcelRef) else int(self.offsets.nbytes)
        return inline + 128 * len(self.inputs)
