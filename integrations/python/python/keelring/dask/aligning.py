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
    `get_gaps` says of each key that it stays a column of its own, which unmatched rows leave empty.
    `are_unknown` says that Dask knows neither side's categories.
    """

    keys: tuple[Hashable, Hashable]
    assumed: tuple[Any, Any]
    are_blended: bool
    get_gaps: tuple[bool, bool]
    are_unknown: bool

    @classmethod
    def of(cls, metas: tuple[Any, Any], keys: tuple[Hashable, Hashable], how: str) -> Self:
        """Dask declares unknown categories as text, so only the other side can tell their kind."""
        ours, theirs = (it.dtype for it in map(partitioning.key_values, metas, keys))

        def assumed(dtype: Any, other: Any) -> Any:
            is_text = partitioning.kind(other) == partitioning.TEXT
            return _bare(other) if is_unknown(dtype) and not is_text else None

        has_level = any(isinstance(key, partitioning.Level) for key in keys)
        are_blended = how == "outer" and (has_level or keys[0] == keys[1])
        are_unknown = is_unknown(ours) and is_unknown(theirs)
        are_apart = not has_level and keys[0] != keys[1]
        gaps = are_apart and how in ("right", "outer"), are_apart and how in ("left", "outer")
        dtypes = assumed(ours, theirs), assumed(theirs, ours)
        return cls(keys, dtypes, are_blended, gaps, are_unknown)

    def align(self, sides: list[Any]) -> list[Any]:
        """Returns both sides, with these keys converted if they need it."""
        before = list(map(partitioning.key_values, sides, self.keys))
        ours, theirs = (
            values if dtype is None else _with_categories_of(values, dtype)
            for values, dtype in zip(before, self.assumed, strict=True)
        )
        ours, theirs = _signed(ours, theirs), _signed(theirs, ours)
        are_levels = all(isinstance(key, partitioning.Level) for key in self.keys)
        if are_levels:
            ours, theirs = _missing_as(ours, theirs), _missing_as(theirs, ours)
        if self.are_unknown:
            ours, theirs = _united(ours, theirs, self.are_blended)
        if self.are_blended or not are_levels:
            ours, theirs = self._plain(0, ours, theirs), self._plain(1, theirs, ours)
        elif _may_round(ours, theirs):
            ours, theirs = self._plain(0, ours, theirs), self._plain(1, theirs, ours)
            ours, theirs = _signed(ours, theirs), _signed(theirs, ours)
        # pandas keeps the order of equal categories only if they have one dtype too.
        are_ordered = getattr(ours.dtype, "ordered", False) and ours.dtype == theirs.dtype
        if are_ordered and _bare(ours.dtype) != _bare(theirs.dtype):
            theirs = _with_categories_of(theirs, _bare(ours.dtype))
        return [
            side if new is old else _with_key(side, key, new)
            for side, key, old, new in zip(sides, self.keys, before, (ours, theirs), strict=True)
        ]

    def _plain(self, side: int, values: Any, other: Any) -> Any:
        """Decodes categories that pandas would round, or could not join with the other key."""
        categories = [it for it in (values, other) if _is_category(it.dtype)]
        is_same_kind = partitioning.kind(values.dtype) == partitioning.kind(other.dtype)
        if not (categories and is_same_kind) or values.dtype == other.dtype:
            return values
        ours, theirs = (_bare(it.dtype).kind for it in (values, other))
        if ours in "iu" and theirs in "iu":
            is_unsafe = (
                self.are_blended or any(self.get_gaps) or any(it.hasnans for it in categories)
            )
        else:
            is_unsafe = ours in "mM" or (ours in "iu" and values.hasnans)
        if is_unsafe and _is_category(values.dtype):
            values = decoded(values)
        return _nullable(values) if is_unsafe and self.get_gaps[side] else values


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
    return (_nullable(categories) if values.hasnans else categories).reindex(values.cat.codes)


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


def _nullable(values: Any) -> Any:
    is_nullable = isinstance(values.dtype, pd.api.extensions.ExtensionDtype)
    return values.convert_dtypes() if values.dtype.kind in "iu" and not is_nullable else values


def _may_round(*indexes: Any) -> bool:
    """pandas compares two indexes as floats if categories of integers have a missing label."""
    integers = [it for it in indexes if _bare(it.dtype).kind in "iu"]
    if not any(_is_category(it.dtype) and it.hasnans for it in integers):
        return False
    return any((it.dropna().astype("float64").abs() >= 2**53).any() for it in integers)


def _united(ours: Any, theirs: Any, are_blended: bool) -> tuple[Any, Any]:
    """Gives both keys all the categories, so that the joined key has those in every partition."""
    if not (_is_category(ours.dtype) and _is_category(theirs.dtype)) or ours.dtype == theirs.dtype:
        return ours, theirs
    one, other = ours.cat.categories, theirs.cat.categories
    kinds = {one.dtype.kind, other.dtype.kind}
    is_same_kind = partitioning.kind(one.dtype) == partitioning.kind(other.dtype)
    if kinds <= {"i", "u"} or kinds in ({"m"}, {"M"}):
        both = one.union(other)
    elif are_blended and is_same_kind and one.dtype != other.dtype and len(one) and len(other):
        both = pd.Index(list(dict.fromkeys([*one.tolist(), *other.tolist()])), object)
    else:
        return ours, theirs
    return ours.cat.set_categories(both, False), theirs.cat.set_categories(both, False)


def _missing_as(values: Any, other: Any) -> Any:
    """In a join of two indexes, pandas may not match a missing object with a missing string."""
    if values.dtype == object and isinstance(other.dtype, pd.StringDtype) and values.hasnans:
        return values.where(values.notna(), other.dtype.na_value)
    return values


def _signed(values: Any, other: Any) -> Any:
    """pandas compares `uint64` with signed integers as floats, and so matches unequal ids.

    With narrower ones it fails if the other key is nullable and has no value.
    """
    dtype, theirs = _bare(values.dtype), _bare(other.dtype)
    is_nullable = isinstance(theirs, pd.api.extensions.ExtensionDtype)
    if not (dtype.kind == "u" and theirs.kind == "i" and (dtype.itemsize == 8 or is_nullable)):
        return values
    signed = str(dtype).replace("uint", "int").replace("UInt", "Int")
    signed = signed.replace(str(8 * dtype.itemsize), str(min(16 * dtype.itemsize, 64)))
    if _is_category(values.dtype):
        return _with_categories_of(values, pd.api.types.pandas_dtype(signed))
    if dtype.itemsize == 8 and (values > 2**63 - 1).any():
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
