"""Turns a block of rows into bytes, and back.

A block is pickled, because that keeps every dtype and value exactly. The columns' memory stays
outside the pickle, which saves a copy on each side. The bytes of a block are these fields, each
padded so that the next is aligned:

    the number of fields that follow, and the size of each | the pickle | each column buffer
"""

import pickle
import struct
from typing import Any

_ALIGNMENT = 16


def encode(block: Any) -> list[bytes | memoryview]:
    """Returns pieces that are to be stored one after another. They share the block's memory."""
    buffers: list[pickle.PickleBuffer] = []
    pickled = pickle.dumps(block, protocol=5, buffer_callback=buffers.append)
    fields: list[bytes | memoryview] = [pickled, *(buffer.raw() for buffer in buffers)]
    header = struct.pack(f"<{1 + len(fields)}Q", len(fields), *map(len, fields))
    return [piece for field in (header, *fields) for piece in (field, bytes(_padding(len(field))))]


def decode(data: memoryview) -> Any:
    """Returns the block. Its columns share the memory of `data`."""
    (count,) = struct.unpack_from("<Q", data)
    fields, start = [], 0
    for size in 8 + 8 * count, *struct.unpack_from(f"<{count}Q", data, 8):
        fields.append(data[start : start + size])
        start += size + _padding(size)
    return pickle.loads(fields[1], buffers=fields[2:])


def _padding(size: int) -> int:
    return -size % _ALIGNMENT
