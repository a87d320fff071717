"""The results of the transfer tasks and of the barrier, which say where each block is."""

import dataclasses
from collections.abc import Callable
from typing import Any, NamedTuple

import numpy as np
from dask.typing import Key

import keelring
from keelring.dask import digests


class Overflow(NamedTuple):
    """Bytes that the pool did not take, and that a worker keeps."""

    worker: str
    name: str


Place = keelring.ParcelRef | Overflow
# A parcel, the buffer to fill, and the offset of its bytes in the parcel.
Read = tuple[keelring.ParcelRef, memoryview, int]

# A block reaches from its entry's start to the next one's.
ENTRY = np.dtype([("start", np.int64), ("digest", f"V{digests.DIGEST_BYTES}")])


class Block(NamedTuple):
    partition: Any
    place: Place
    start: int
    size: int
    digest: bytes


@dataclasses.dataclass(frozen=True, eq=False)
class Receipt:
    """Where one input's blocks are. There is an entry for each output, and one for the end."""

    run_id: int
    # The task that made this, and the scheduler's number for that run of the task.
    attempt: tuple[Key, int]
    # What all the input's blocks need, as `frames` describes. An array's head is empty.
    head: Block
    entries: np.ndarray
    digest: bytes

    def __sizeof__(self) -> int:
        return int(self.entries.nbytes)


@dataclasses.dataclass(frozen=True, eq=False)
class Manifest:
    """All the receipts. `entries` has a column for each, and is in a parcel if it is large."""

    run_id: int
    heads: tuple[Block, ...]
    entries: np.ndarray | keelring.ParcelRef
    # The digest of each output's entries. These travel through Dask, and never through the pool.
    seals: tuple[bytes, ...]

    def streams(self, output: int, read: Callable[[list[Read]], None]) -> list[list[Block]]:
        """One output's blocks in the inputs' order. A head comes before those that share it."""
        if isinstance(self.entries, keelring.ParcelRef):
            rows: np.ndarray = np.empty((2, len(self.heads)), ENTRY)
            read([(self.entries, rows.reshape(-1).view(np.uint8).data, output * rows[0].nbytes)])
        else:
            rows = self.entries[output : output + 2]
        digests.check(rows.tobytes(), self.seals[output])
        streams: list[list[Block]] = []
        spans = zip(self.heads, *rows.tolist(), strict=True)
        for head, (start, digest), (end, _) in sorted(spans, key=lambda span: span[0].partition):
            if end == start:
                continue
            if not head.size:
                streams.append([])
            elif not streams or streams[-1][0].digest != head.digest:
                streams.append([head])
            streams[-1].append(head._replace(start=start, size=end - start, digest=digest))
        return streams

    def __sizeof__(self) -> int:
        inline = 0 if isinstance(self.entries, keelring.ParcelRef) else int(self.entries.nbytes)
        return inline + 256 * len(self.heads) + 64 * len(self.seals)
