"""Decides which output partition each row goes to.

A join is right only if keys that pandas matches get the same hash, on both sides and on every
worker. The two sides may have different dtypes, such as `int32` and `float64`, so each key is first
brought to one form for its *kind*. Keys for which that cannot be guaranteed are refused.
"""

from collections.abc import Hashable, Iterator
from dataclasses import dataclass
from typing import Any

import numpy as np
import pandas as pd
from pandas.api import types

# Equal Python objects of these types have equal text, and pandas hashes objects by their text.
_HASHABLE_OBJECTS = ("string", "bytes", "date", "empty")

TEXT = "text or objects"


@dataclass(frozen=True)
class Level:
    """A key that is a level of the index, which need not have a name."""

    number: int


def levels(frame: Any) -> list[Hashable]:
    """The keys of a join on the index."""
    return [Level(number) for number in range(frame.index.nlevels)]


def shared_levels(left: Any, right: Any) -> tuple[list[Hashable], list[Hashable]]:
    """The keys of a join of two indexes. pandas pairs their levels by name, if it has a choice."""
    ours, theirs = list(left.index.names), list(right.index.names)
    if ours == theirs or len(ours) == len(theirs) == 1:
        return levels(left), levels(right)
    shared = [name for name in ours if name is not None and name in theirs]
    return [Level(ours.index(at)) for at in shared], [Level(theirs.index(at)) for at in shared]


def split(frame: Any, keys: list[Hashable], npartitions: int) -> Iterator[tuple[int, Any]]:
    """Yields each output partition that gets any rows, and those rows in their original order.

    Rows with categories give every partition a block, even an empty one. Only the rows can tell
    what the categories are, and all partitions must have the same.
    """
    index = [key_values(frame.iloc[:0], level).dtype for level in levels(frame)]
    has_categories = any(isinstance(at, pd.CategoricalDtype) for at in [*frame.dtypes, *index])
    hashes: Any = np.zeros(len(frame), np.uint64)
    for key in keys:
        hashes = hashes * np.uint64(1_000_003) + _hash(key_values(frame, key))
    # NumPy sorts integers of up to 16 bits in linear time.
    targets = (hashes % np.uint64(npartitions)).astype(np.min_scalar_type(npartitions))
    ordered = frame.take(np.argsort(targets, kind="stable"))
    start = 0
    for target, count in enumerate(np.bincount(targets, minlength=npartitions).tolist()):
        if count or (has_categories and len(frame)):
            yield target, ordered.iloc[start : start + count]
            start += count


def check_keys(meta: Any, keys: list[Hashable]) -> list[str]:
    """Raises unless the data frame has these keys. Returns the kind of each."""
    if not keys:
        raise ValueError("there is no column to shuffle on; name at least one")
    return [kind(key_values(meta, key).dtype) for key in keys]


def check_join_keys(
    left: Any, left_keys: list[Hashable], right: Any, right_keys: list[Hashable]
) -> None:
    """Raises unless each key is of the same kind on both sides."""
    kinds = zip(check_keys(left, left_keys), check_keys(right, right_keys), strict=True)
    for left_key, right_key, (ours, theirs) in zip(left_keys, right_keys, kinds, strict=True):
        if ours != theirs:
            raise TypeError(
                f"cannot join {left_key!r} ({ours}) with {right_key!r} ({theirs}); "
                "give them the same dtype with `astype`"
            )


def key_values(frame: Any, key: Hashable) -> Any:
    """The values of a key."""
    if isinstance(key, Level):
        return pd.Series(frame.index.get_level_values(key.number))
    if key in frame.columns:
        return frame[key]
    if key is not None and key in frame.index.names:
        return pd.Series(frame.index.get_level_values(key))
    raise KeyError(f"there is no column or index {key!r}; choose from {list(frame.columns)}")


def kind(dtype: Any) -> str:
    """Keys can be joined only if they are of one kind."""
    if isinstance(dtype, pd.CategoricalDtype):
        return kind(dtype.categories.dtype)
    if types.is_bool_dtype(dtype) or types.is_numeric_dtype(dtype):
        return "numbers"
    return {"M": "times", "m": "durations"}.get(dtype.kind, TEXT)


def _hash(column: Any) -> Any:
    """Hashes each value. Every kind of missing value gets zero, since pandas matches them all."""
    if isinstance(column.dtype, pd.CategoricalDtype):
        # A missing value has the code -1, which picks the zero at the end.
        by_code: Any = np.append(_hash(pd.Series(column.cat.categories)), np.uint64(0))
        return by_code[column.cat.codes.to_numpy()]
    missing = column.isna().to_numpy()
    hashes: Any = np.zeros(len(column), np.uint64)
    if not missing.all():
        present = ~missing if missing.any() else slice(None)
        values = _normalize(column.iloc[present])
        # Before version 3.1, pandas' `categorize` takes a string to end at its first zero byte.
        hashed = pd.util.hash_array(values, categorize=False)
        # Arrow's floats and nullable ones can hold a NaN that does not count as missing.
        hashes[present] = np.where(np.isnan(values), 0, hashed) if values.dtype == float else hashed
    return hashes


def _normalize(column: Any) -> Any:
    """Gives values that are equal the same bits. Unequal values may get the same bits too."""
    match kind(column.dtype):
        case "numbers":
            # Adding zero turns -0.0 into 0.0.
            return column.astype("float64").to_numpy() + 0.0
        case "times":
            return pd.DatetimeIndex(column).as_unit("us").asi8
        case "durations":
            return pd.TimedeltaIndex(column).as_unit("us").asi8
    values = column.to_numpy(dtype=object)
    if (found := types.infer_dtype(values)) not in _HASHABLE_OBJECTS:
        raise TypeError(
            f"cannot shuffle on {column.name!r}, which holds {found} objects; "
            "convert it to numbers, times or strings with `astype`"
        )
    return values
