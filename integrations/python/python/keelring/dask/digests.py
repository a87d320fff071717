"""Digests of bytes, which tell damage, and of rows, which tell an input's runs apart."""

import hashlib
import itertools
import os
from collections.abc import Iterator
from typing import Any

import numpy as np
import pyarrow as pa
from distributed.protocol import pickle
from pandas.util import hash_array
from pyarrow import types

import keelring

DIGEST_BYTES = 16
# A column is hashed in slices, since its values may take far more room on their way.
_SLICE_BYTES = 1 << 20
_SLICE_ITEMS = _SLICE_BYTES // 8
# The long double of x86 has so many bytes of value. The rest is padding.
_X87_BYTES = 10
_HAS_X87 = np.finfo(np.longdouble).nmant == 63
# Text is hashed as its bytes, which need not be valid UTF-8.
_BINARY = {
    kind.id: binary
    for text, binary in [
        (pa.string(), pa.binary()),
        (pa.large_string(), pa.large_binary()),
        (pa.string_view(), pa.binary_view()),
    ]
    for kind in (text, binary)
}


def of_bytes(*pieces: Any) -> bytes:
    digest = hashlib.sha256()
    for piece in pieces:
        digest.update(piece)
    return digest.digest()[:DIGEST_BYTES]


def check(data: Any, digest: bytes) -> None:
    if of_bytes(data) != digest:
        raise keelring.CorruptError("a shuffle's bytes are not those that were written")


def may_pickle_unlike(chunk: Any) -> bool:
    """Whether equal arrays of this kind can have other pickles.

    Padding holds whatever was in memory before. A masked array sets its fill value at first use.
    """
    if not isinstance(chunk, np.ndarray):
        return False
    return np.ma.isMaskedArray(chunk) or bool(chunk.dtype.names) or chunk.dtype.char in "gG"


def of_array(chunk: np.ndarray) -> bytes:
    """What a mask hides does not count, since it can be whatever was in memory before."""
    mask = np.ma.getmaskarray(chunk) if np.ma.isMaskedArray(chunk) else np.ma.nomask
    values = np.ma.filled(chunk, np.zeros((), chunk.dtype))
    return of_bytes(*_unpadded(np.asarray(values)), *_unpadded(np.asarray(mask)))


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
    for at in sorted(range(table.num_columns), key=table.column_names.__getitem__):
        if chunks := table.column(at).chunks:
            rows = hash_array(rows + np.concatenate([*map(_of_values, chunks)]))
    return bytes(rows.sum().tobytes())


def _of_values(array: pa.Array) -> np.ndarray:
    """Goes by Arrow's layouts alone, since Python has no object for many of Arrow's values."""
    kind = array.type
    if not len(array) or types.is_null(kind):
        return np.zeros(len(array), np.uint64)
    if isinstance(kind, pa.BaseExtensionType):
        return _of_values(array.storage)
    if types.is_dictionary(kind):
        return _of_labels(array)
    if types.is_run_end_encoded(kind):
        places: np.ndarray = np.arange(array.offset, array.offset + len(array))
        runs: np.ndarray = array.run_ends.to_numpy().searchsorted(places, "right")
        return _at(array.values, runs)
    if types.is_union(kind):
        return _of_union(array)
    # The hash of zero is zero, which here stands for a missing value.
    hashes: np.ndarray = ~hash_array(_of_present(array))
    if array.null_count:
        hashes[array.is_null().to_numpy(zero_copy_only=False)] = 0
    return hashes


def _of_present(array: pa.Array) -> np.ndarray:
    """An unsigned number for each value. That of a missing value is arbitrary."""
    kind = array.type
    if types.is_boolean(kind):
        truths: np.ndarray = np.asarray(array.fill_null(False), np.uint8)
        return truths
    if types.is_struct(kind):
        hashes: np.ndarray = np.ones(len(array), np.uint64)
        for at in range(kind.num_fields):
            hashes = hash_array(hashes + _of_values(array.field(at)))
        return hashes
    if types.is_fixed_size_list(kind):
        starts = (array.offset + np.arange(len(array))) * kind.list_size
        return _of_lists(array, starts, np.full(len(array), kind.list_size))
    if types.is_list(kind) or types.is_large_list(kind) or types.is_map(kind):
        offsets = _numbers(array, 1, "i8" if types.is_large_list(kind) else "i4", more=1)
        return _of_lists(array, offsets[:-1], np.diff(offsets))
    if types.is_list_view(kind) or types.is_large_list_view(kind):
        number = "i4" if types.is_list_view(kind) else "i8"
        return _of_lists(array, _numbers(array, 1, number), _numbers(array, 2, number))
    if (binary := _BINARY.get(kind.id)) is not None:
        return _of_binaries(array.view(binary))
    if types.is_primitive(kind) or types.is_decimal(kind) or types.is_fixed_size_binary(kind):
        if kind.byte_width in (1, 2, 4, 8):
            return _numbers(array, 1, f"u{kind.byte_width}")
        return _of_binaries(array.view(pa.binary(kind.byte_width)))
    # The layout is newer than this code, so the run counts as unlike any other.
    return np.full(len(array), int.from_bytes(os.urandom(8)), np.uint64)


def _numbers(array: pa.Array, buffer: int, dtype: str, more: int = 0) -> np.ndarray:
    """The array's own part of one of its buffers."""
    start = array.offset * np.dtype(dtype).itemsize
    numbers: np.ndarray = np.frombuffer(array.buffers()[buffer], dtype, len(array) + more, start)
    return numbers


def _of_binaries(array: pa.Array) -> np.ndarray:
    if array.type == pa.binary_view():
        sizes: np.ndarray = _numbers(array, 1, "V16").view(np.uint32)[::4]
    elif types.is_fixed_size_binary(array.type):
        sizes = np.full(len(array), array.type.byte_width)
    else:
        sizes = np.diff(_numbers(array, 1, "i4" if array.type == pa.binary() else "i8", more=1))
    # A `bytes` object takes about 64 bytes more than its contents.
    ends = np.cumsum(sizes.astype(np.int64) + 64)
    cuts: np.ndarray = np.flatnonzero(np.diff(ends // _SLICE_BYTES)) + 1
    pieces = (array[a:b] for a, b in itertools.pairwise([0, *cuts, len(array)]))
    objects = (each.cast(pa.large_binary()).fill_null(b"").to_numpy(False) for each in pieces)
    hashes: np.ndarray = np.concatenate([hash_array(each, categorize=False) for each in objects])
    return hashes


def _at(values: pa.Array, places: np.ndarray) -> np.ndarray:
    """The hashes of the values at these places, of which there must be one."""
    first = places.min()
    hashes: np.ndarray = _of_values(values[first : places.max() + 1])[places - first]
    return hashes


def _of_labels(array: pa.DictionaryArray) -> np.ndarray:
    """Each label is hashed once, however many rows have it."""
    hashes: np.ndarray = np.zeros(len(array), np.uint64)
    if len(codes := array.indices.drop_null().to_numpy().astype(np.int64)):
        hashes[array.indices.is_valid().to_numpy(False)] = _at(array.dictionary, codes)
    return hashes


def _of_union(array: pa.UnionArray) -> np.ndarray:
    codes, is_dense = _numbers(array, 1, "u1"), array.type.mode == "dense"
    places = _numbers(array, 2, "i4") if is_dense else np.arange(len(array))
    hashes: np.ndarray = np.zeros(len(array), np.uint64)
    for at, code in enumerate(array.type.type_codes):
        if (own := codes == code).any():
            hashes[own] = hash_array(_at(array.field(at), places[own]) + np.uint64(code))
    return hashes


def _of_lists(lists: pa.Array, starts: np.ndarray, lengths: np.ndarray) -> np.ndarray:
    """For each list, a sum over its items and their places."""
    ends = np.cumsum(np.where(lists.is_valid().to_numpy(False), lengths, 0), dtype=np.int64)
    hashes: np.ndarray = np.zeros(len(lists), np.uint64)
    items = lists.values
    # Views lie in any order, so each slice of them could need all the items.
    every = (
        _of_values(items)
        if types.is_list_view(lists.type) or types.is_large_list_view(lists.type)
        else None
    )
    # Even one list can be too long to be taken whole.
    for first in range(0, ends[-1], _SLICE_ITEMS):
        counted = np.arange(first, min(first + _SLICE_ITEMS, ends[-1]))
        owners = np.searchsorted(ends, counted, "right")
        from_end = ends[owners] - counted
        places = starts[owners].astype(np.int64) + lengths[owners] - from_end
        values = _at(items, places) if every is None else every[places]
        np.add.at(hashes, owners, hash_array(values + from_end.astype(np.uint64)))
    return hashes
