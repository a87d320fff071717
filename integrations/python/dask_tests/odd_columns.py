"""Columns of four unlike values, in each of Arrow's layouts. Python has no objects for many."""

import numpy as np
import pyarrow as pa

MASK = pa.array([False, False, False, True])


def _raw(kind: pa.DataType, *numbers: int) -> pa.Array:
    return pa.array([*numbers, None], f"int{kind.bit_width}").view(kind)


def _offsets(*numbers: int) -> pa.Array:
    return pa.array(numbers, pa.int32())


_BYTES = pa.array([b"\xff", b"\xfe" * 20, b"", None])
LEAVES = {
    "broken text": _BYTES.view(pa.string()),
    "views of broken text": _BYTES.cast(pa.binary_view()).view(pa.string_view()),
    "far times": _raw(pa.timestamp("s", "+01:00"), 2**40, -(2**40), 0),
    "unknown zone": _raw(pa.timestamp("ms", "Mars/Olympus"), 0, 1, 2),
    "times of day": _raw(pa.time64("ns"), 1, 2, 3),
    "far dates": _raw(pa.date32(), 2**31 - 1, -(2**31), 0),
    "intervals": pa.array([(1, 2, 3), (1, 2, 4), (0, 0, 0), None], pa.month_day_nano_interval()),
    "decimals": pa.array([1, 2, 10**50, None], pa.decimal256(60)),
    "halves": pa.array(np.array([0, -0.0, 1, 2], np.float16), mask=MASK.to_numpy(False)),
    "truths": pa.StructArray.from_arrays(
        [pa.array([True, False, None, True]), pa.nulls(4)], ["a", "b"], mask=MASK
    ),
    "namesakes": pa.StructArray.from_arrays([_BYTES, _BYTES], ["a", "a"]),
    "uuids": pa.array([bytes([n] * 16) for n in range(3)] + [None], pa.binary(16)).cast(pa.uuid()),
    "runs": pa.RunEndEncodedArray.from_arrays(_offsets(1, 2, 3, 4), _BYTES),
    "dense union": pa.UnionArray.from_dense(
        pa.array([0, 1, 0, 1], pa.int8()), _offsets(0, 0, 1, 1), [_BYTES, pa.array([5, 6])]
    ),
    "sparse union": pa.UnionArray.from_sparse(
        pa.array([0, 1, 0, 1], pa.int8()), [_BYTES, pa.array([5, 6, 7, 8])]
    ),
}


def nestings(leaf: pa.Array) -> dict[str, pa.Array]:
    """Each row has one of the leaf's values."""
    offsets = _offsets(0, 1, 2, 3, 4)
    return {
        "alone": leaf,
        "record": pa.StructArray.from_arrays([leaf], ["field"]),
        "list": pa.ListArray.from_arrays(offsets, leaf),
        "large list": pa.LargeListArray.from_arrays(offsets.cast(pa.int64()), leaf),
        "fixed list": pa.FixedSizeListArray.from_arrays(leaf, 1),
        "list view": pa.ListViewArray.from_arrays(_offsets(3, 2, 1, 0), _offsets(1, 1, 1, 1), leaf),
        "map": pa.MapArray.from_arrays(offsets, ["key"] * 4, leaf),
        "labels": pa.DictionaryArray.from_arrays(_offsets(2, 0, 3, 1), leaf),
    }
