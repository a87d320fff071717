"""Digests of bytes, which tell damage, and of rows, which tell an input's runs apart."""

import hashlib
import pickle
from collections.abc import Iterator
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from pandas.util import hash_array
from pyarrow.types import is_map

import keelring

DIGEST_BYTES = 16
# A column is hashed in slices, since its values take far more room as Python's objects.
_SLICE_BYTES = 1 << 20
_SLICE_ITEMS = _SLICE_BYTES // 8
# The long double of x86 has so many bytes of value. The rest is padding.
_X87_BYTES = 10
_HAS_X87 = np.finfo(np.longdouble).nmant == 63


def of_bytes(*pieces: Any) -> bytes:
    digest = hashlib.sha256()
    for piece in pieces:
        digest.update(piece)
    return digest.digest()[:DIGEST_BYTES]


def check(data: Any, digest: bytes) -> None:
    if of_bytes(data) != digest:
        raise keelring.CorruptError("a shuffle's bytes are not those that were written")


def may_have_padding(chunk: Any) -> bool:
    """Padding holds whatever was in memory before, so it differs between equal arrays."""
    return isinstance(chunk, np.ndarray) and (bool(chunk.dtype.names) or chunk.dtype.char in "gG")


def of_padded(chunk: np.ndarray) -> bytes:
    return of_bytes(*_unpadded(np.asarray(chunk)), *_unpadded(np.asarray(np.ma.getmask(chunk))))


def _unpadded(values: np.ndarray) -> Iterator[bytes]:
    if values.dtype.names:
        for name in values.dtype.names:
            yield from _unpadded(values[name])
    elif values.dtype.hasobject:
        yield pickle.dumps(values.tolist())
    elif values.dtype.char in "gG" and _HAS_X87:
        raw = np.ascontiguousarray(values, values.dtype.char).view(np.uint8)
        yield raw.reshape(-1, np.dtype(np.longdouble).itemsize)[:, :_X87_BYTES].tobytes()
    else:
        yield values.tobytes()


def of_rows(table: pa.Table) -> bytes:
    """A sum over the rows, so their order does not count. Their index and their output do."""
    rows: np.ndarray = np.ones(len(table), np.uint64)
    for name in sorted(table.column_names):
        rows = hash_array(rows + _of_values(table[name]))
    return bytes(rows.sum().tobytes())


def _of_values(column: pa.ChunkedArray) -> np.ndarray:
    kind = column.type
    if not len(column):
        return np.zeros(0, np.uint64)
    if pa.types.is_dictionary(kind):
        return _joined(map(_of_labels, column.chunks))
    if isinstance(kind, pa.BaseExtensionType):
        return _of_values(pa.chunked_array(each.storage for each in column.chunks))
    if (halves := _halves(column)) is not None:
        return _joined(map(_of_values, halves))
    present = column.drop_null()
    if isinstance(kind, pa.ListType | pa.LargeListType | pa.FixedSizeListType) and not is_map(kind):
        values = _of_lists(present)
    elif kind in (pa.string(), pa.large_string(), pa.binary(), pa.large_binary(), pa.bool_()):
        values = present.to_numpy()
    elif pa.types.is_primitive(kind) and len(present) and kind.bit_width <= 64:
        bits = f"uint{kind.bit_width}"
        values = np.concatenate([each.view(bits).to_numpy() for each in present.chunks])
    else:
        values = np.array([*map(repr, _objects(present))], object)
    hashes: np.ndarray = np.zeros(len(column), np.uint64)
    # The hash of zero is zero, which here stands for a missing value.
    hashes[column.is_valid().to_numpy()] = ~hash_array(values, categorize=False)
    return hashes


def _objects(column: pa.ChunkedArray) -> list[Any]:
    try:
        return [*column.to_pylist()]
    except OverflowError:
        return [*map(_object, column)]


def _object(value: pa.Scalar) -> Any:
    """A time that Python cannot hold becomes its number."""
    try:
        return value.as_py()
    except OverflowError:
        if isinstance(value, pa.StructScalar):
            return [*map(_object, value.values())]
        if isinstance(value, pa.ListScalar):
            return [*map(_object, value.values)]
        return _object(value.value) if isinstance(value.value, pa.Scalar) else value.value


def _joined(pieces: Iterator[np.ndarray]) -> np.ndarray:
    whole: np.ndarray = np.concatenate([*pieces])
    return whole


def _halves(column: pa.ChunkedArray) -> list[pa.ChunkedArray] | None:
    """Splits a large column, unless its bytes are labels that both halves would have."""
    if len(column) < 2 or (size := column.nbytes) <= _SLICE_BYTES:
        return None
    halves = [column[: len(column) // 2], column[len(column) // 2 :]]
    return halves if size - min(half.nbytes for half in halves) > _SLICE_BYTES // 4 else None


def _of_labels(chunk: pa.DictionaryArray) -> np.ndarray:
    """Each label is hashed once, however many rows have it."""
    used = chunk.indices.dictionary_encode(null_encoding="encode")
    labels = _of_values(pa.chunked_array([chunk.dictionary.take(used.dictionary)]))
    hashes: np.ndarray = labels[used.indices.to_numpy()]
    return hashes


def _of_lists(lists: pa.ChunkedArray) -> np.ndarray:
    """For each list, a sum over its items and their places."""
    lengths = pc.list_value_length(lists).to_numpy().astype(np.int64)
    ends = np.cumsum(lengths)
    items = pc.list_flatten(lists)
    hashes: np.ndarray = np.zeros(len(lists), np.uint64)
    # Even one list can be too long to be taken whole.
    for first in range(0, len(items), _SLICE_ITEMS):
        values = _of_values(items[first : first + _SLICE_ITEMS])
        places = np.arange(first, first + len(values))
        owners = np.searchsorted(ends, places, "right")
        np.add.at(hashes, owners, hash_array(values + (ends[owners] - places).astype(np.uint64)))
    return hashes
