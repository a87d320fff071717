"""The results of the transfer tasks and of the barrier, which say where each block is."""

import dataclasses
from typing import Any, NamedTuple

import numpy as np
from dask.typing import Key

import keelring
from keelring.dask import digests
from keelring.dask.pool import Pool, past_losses


class Overflow(NamedTuple):
    """Bytes that the pool did not take, and that a worker keeps."""

    worker: str
    name: str


Place = keelring.ParcelRef | Overflow

# A block reaches from its entry's start to the next one's.
ENTRY = np.dtype([("start", np.int64), ("digest", f"V{digests.DIGEST_BYTES}")])


@dataclasses.dataclass(frozen=True, eq=False)
class Receipt:
    """Where one input's blocks are. There is an entry for each output, and one for the end."""

    run_id: int
    # The task that made this, and the scheduler's number for that run of the task.
    attempt: tuple[Key, int]
    partition: Any
    place: Place
    entries: np.ndarray
    digest: bytes

    def __sizeof__(self) -> int:
        return int(self.entries.nbytes)


class Block(NamedTuple):
    partition: Any
    place: Place
    start: int
    size: int
    digest: bytes


@dataclasses.dataclass(frozen=True, eq=False)
class Manifest:
    """All the receipts. `entries` has a column for each, and is in a parcel if it is large."""

    run_id: int
    inputs: tuple[tuple[Any, Place], ...]
    entries: np.ndarray | keelring.ParcelRef
    # The digest of each output's entries. These travel through Dask, and never through the pool.
    seals: tuple[bytes, ...]

    def blocks(self, output: int, pool: Pool) -> list[Block]:
        """The blocks of one output that are not empty."""
        if isinstance(self.entries, keelring.ParcelRef):
            rows: np.ndarray = np.empty((2, len(self.inputs)), ENTRY)
            read = pool.client().read_parcel_into
            past_losses(read, self.entries, rows.view(np.uint8), offset=output * rows[0].nbytes)
        else:
            rows = self.entries[output : output + 2]
        digests.check(rows.tobytes(), self.seals[output])
        spans = zip(self.inputs, *rows.tolist(), strict=True)
        return [
            Block(at, place, a, b - a, digest)
            for (at, place), (a, digest), (b, _) in spans
            if b > a
        ]

    def __sizeof__(self) -> int:
        inline = 0 if isinstance(self.entries, keelring.ParcelRef) else int(self.entries.nbytes)
        return inline + 128 * len(self.inputs) + 64 * len(self.seals)
