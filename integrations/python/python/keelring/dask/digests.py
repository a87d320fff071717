"""Digests of bytes, which tell damage, and of rows, which tell an input's runs apart."""

import hashlib
from typing import Any

import numpy as np
import pyarrow as pa
from pandas.util import hash_array

import keelring

DIGEST_BYTES = 16


def of_bytes(*pieces: Any) -> bytes:
    digest = hashlib.sha256()
    for piece in pieces:
        digest.update(piece)
    return digest.digest()[:DIGEST_BYTES]


def check(data: Any, digest: bytes) -> None:
    if of_bytes(data) != digest:
        raise keelring.CorruptError("a shuffle's bytes are not those that were written")


def of_rows(table: pa.Table) -> bytes:
    """A sum over the rows, so their order does not count. Their index and their output do."""
    rows: np.ndarray = np.ones(len(table), np.uint64)
    for name in sorted(table.column_names):
        rows = hash_array(rows + _of_values(table[name]))
    return bytes(rows.sum().tobytes())


def _of_values(column: pa.ChunkedArray) -> np.ndarray:
    kind = column.type
    if pa.types.is_dictionary(kind):
        return _of_values(pa.chunked_array(each.dictionary_decode() for each in column.chunks))
    if isinstance(kind, pa.BaseExtensionType):
        return _of_values(pa.chunked_array(each.storage for each in column.chunks))
    present = column.drop_null()
    if kind in (pa.string(), pa.large_string(), pa.binary(), pa.large_binary(), pa.bool_()):
        values = present.to_numpy()
    elif pa.types.is_primitive(kind) and len(present) and kind.bit_width <= 64:
        bits = f"uint{kind.bit_width}"
        values = np.concatenate([each.view(bits).to_numpy() for each in present.chunks])
    else:
        values = np.array([*map(repr, present.to_pylist())], object)
    hashes: np.ndarray = np.zeros(len(column), np.uint64)
    # The hash of zero is zero, which here stands for a missing value.
    hashes[column.is_valid().to_numpy()] = ~hash_array(values, categorize=False)
    return hashes
