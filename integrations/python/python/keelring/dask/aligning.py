"""Brings the two keys of a pair to one dtype before a join, where pandas would not do so safely.

The same steps are taken with the schemas and with each partition. No step changes a value.
"""

from collections.abc import Hashable
from dataclasses import dataclass
from typing import Any, Self

import pandas as pd
from dask.dataframe.utils import UNKNOWN_CATEGORIES

from keelring.dask import partitioning


@dataclass(frozen=True)
class Pair:
    """A key of each side. `assumed` is the dtype that each one's unknown categories must get.

    `are_blended` says that one column of the result has the unmatched keys of both sides.
    """

    keys: tuple[Hashable, Hashable]
    assumed: tuple[Any, Any]
    are_blended: bool

    @classmethod
    def of(cls, metas: tuple[Any, Any], keys: tuple[Hashable, Hashable], how: str) -> Self:
        """Dask declares unknown categories as text, so only the other side can tell their kind."""
        ours, theirs = (it.dtype for it in map(partitioning.key_values, metas, keys))

        def assumed(dtype: Any, other: Any) -> Any:
            is_text = partitioning.kind(other) == partitioning.TEXT
            return other if is_unknown(dtype) and not (is_text or _is_category(other)) else None

        has_level = any(isinstance(key, partitioning.Level) for key in keys)
        are_blended = how == "outer" and (has_level or keys[0] == keys[1])
        return cls(keys, (assumed(ours, theirs), assumed(theirs, ours)), are_blended)

    def align(self, sides: list[Any]) -> list[Any]:
        """Returns both sides, with these keys converted if they need it."""
        before = list(map(partitioning.key_values, sides, self.keys))
        ours, theirs = (
            values if dtype is None else _assuming(values, dtype)
            for values, dtype in zip(before, self.assumed, strict=True)
        )
        ours, theirs = _signed(ours, theirs), _signed(theirs, ours)
        if all(isinstance(key, partitioning.Level) for key in self.keys):
            ours, theirs = _missing_as(ours, theirs), _missing_as(theirs, ours)
        if self.are_blended:
            ours, theirs = _plain(ours, theirs), _plain(theirs, ours)
        # pandas keeps the order of equal categories only if they have one dtype too.
        are_ordered = getattr(ours.dtype, "ordered", False) and ours.dtype == theirs.dtype
        if are_ordered and _bare(ours.dtype) != _bare(theirs.dtype):
            theirs = _with_categories_of(theirs, _bare(ours.dtype))
        return [
            side if new is old else _with_key(side, key, new)
            for side, key, old, new in zip(sides, self.keys, before, (ours, theirs), strict=True)
        ]


def align(pairs: list[Pair], left: Any, right: Any) -> list[Any]:
    """Returns both sides, with all their keys aligned."""
    sides = [left, right]
    for pair in pairs:
        sides = pair.align(sides)
    return sides


def is_unknown(dtype: Any) -> bool:
    """Whether these are categories that Dask does not know yet."""
    return UNKNOWN_CATEGORIES in getattr(dtype, "categories", ())


def decoded(values: Any) -> Any:
    """Turns categories into plain values. Beside a missing one, integers become nullable."""
    categories = pd.Series(values.cat.categories, name=values.name)
    is_nullable = isinstance(categories.dtype, pd.api.extensions.ExtensionDtype)
    if categories.dtype.kind in "iu" and values.hasnans and not is_nullable:
        categories = categories.convert_dtypes()
    return categories.reindex(values.cat.codes)


def with_levels(frame: Any, levels: list[Any]) -> Any:
    """Replaces the values of the index."""
    indexes = [pd.Index(level, dtype=level.dtype) for level in levels]
    index = pd.MultiIndex.from_arrays(indexes) if len(indexes) > 1 else indexes[0]
    return frame.set_axis(index.set_names(frame.index.names))


def untyped(meta: Any) -> Any:
    """The same schema, with objects in every column and level."""
    levels = [partitioning.key_values(meta, level) for level in partitioning.levels(meta)]
    return with_levels(meta.astype(object), [level.astype(object) for level in levels])


def _is_category(dtype: Any) -> bool:
    return isinstance(dtype, pd.CategoricalDtype)


def _bare(dtype: Any) -> Any:
    return dtype.categories.dtype if _is_category(dtype) else dtype


def _assuming(values: Any, dtype: Any) -> Any:
    values = _with_categories_of(values, dtype)
    # pandas refuses to join categories with plain times.
    return values.astype(dtype) if dtype.kind in "mM" else values


def _plain(values: Any, other: Any) -> Any:
    """pandas blends plain integers with categories of integers as floats, which rounds ids."""
    are_integers = all(_bare(it.dtype).kind in "iu" for it in (values, other))
    if not (are_integers and _is_category(values.dtype)):
        return values
    # It does the same with unlike categories, if a key is missing.
    may_round = not _is_category(other.dtype) or (
        values.dtype != other.dtype and (values.hasnans or other.hasnans)
    )
    return decoded(values) if may_round else values


def _missing_as(values: Any, other: Any) -> Any:
    """In a join of two indexes, pandas may not match a missing object with a missing string."""
    if values.dtype == object and isinstance(other.dtype, pd.StringDtype) and values.hasnans:
        return values.where(values.notna(), other.dtype.na_value)
    return values


def _signed(values: Any, other: Any) -> Any:
    """pandas compares `uint64` with signed integers as floats, and so matches unequal ids."""
    dtype = _bare(values.dtype)
    if not (dtype.kind == "u" and dtype.itemsize == 8 and _bare(other.dtype).kind == "i"):
        return values
    signed = str(dtype).replace("uint", "int").replace("UInt", "Int")
    if _is_category(values.dtype):
        return _with_categories_of(values, pd.api.types.pandas_dtype(signed))
    if (values > 2**63 - 1).any():
        raise _unfit(values, signed)
    return values.astype(signed)


def _with_categories_of(values: Any, dtype: Any) -> Any:
    old = values.cat.categories
    if old.empty or is_unknown(values.dtype):
        return values.cat.set_categories(pd.Index([], dtype=dtype))
    is_same_kind = partitioning.kind(old.dtype) == partitioning.kind(dtype)
    if not is_same_kind or (new := old.astype(dtype)).tolist() != old.tolist():
        raise _unfit(values, dtype)
    return values.cat.rename_categories(new)


def _unfit(values: Any, dtype: Any) -> TypeError:
    return TypeError(
        f"cannot join on {values.name!r}, whose values do not all fit {dtype}; "
        "give both keys the same dtype with `astype`"
    )


def _with_key(frame: Any, key: Hashable, values: Any) -> Any:
    if not isinstance(key, partitioning.Level) and key in frame.columns:
        frame = frame.copy(deep=False)
        frame[key] = values.array
        return frame
    levels = [partitioning.key_values(frame, level) for level in partitioning.levels(frame)]
    number = key.number if isinstance(key, partitioning.Level) else frame.index.names.index(key)
    levels[number] = values
    return with_levels(frame, levels)
