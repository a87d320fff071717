"""Joins the two sides of one partition, so that all partitions have one schema.

The index and the key's dtype of a join in pandas depend on the rows, above all on whether a side
has any. A side of a partition often has none. Dask plans later steps by the declared schema alone,
so they give wrong rows if a partition differs from it.
"""

from collections.abc import Hashable, Sequence
from dataclasses import dataclass
from typing import Any, Self

import pandas as pd
from dask.dataframe.utils import clear_known_categories, meta_nonempty

from keelring.dask import aligning, partitioning

# Columns that number the rows of each side during a join.
_ROWS = "keelring-left-row", "keelring-right-row"


@dataclass(frozen=True)
class Join:
    """`options` are those of `pandas.merge`, and `meta` is the schema of the result.

    `common` has a dtype that holds both sides' values, for each key whose dtypes differ.
    """

    options: dict[str, Any]
    meta: Any
    converts_keys: bool
    common: dict[Hashable, Any]
    pairs: list[aligning.Pair]

    @classmethod
    def of(cls, sides: Sequence[tuple[Any, list[Hashable]]], options: dict[str, Any]) -> Self:
        """Plans a join from the schema and the keys of each side."""
        (left, left_keys), (right, right_keys) = sides
        pairs = [
            aligning.Pair.of((left, right), keys, options["how"])
            for keys in zip(left_keys, right_keys, strict=True)
        ]
        left, right = aligning.align(pairs, left, right)
        partitioning.check_join_keys(left, left_keys, right, right_keys)
        sides = (left, left_keys), (right, right_keys)
        ours, theirs = (
            [partitioning.key_values(side, key).dtype for key in keys] for side, keys in sides
        )
        are_alike = all(map(_are_alike, ours, theirs))
        left, right = (side if are_alike else _sampleable(side, keys) for side, keys in sides)
        meta = _schema(left, right, options)
        if not are_alike:
            # The other side's keys may be new categories.
            columns = _key_columns(meta.select_dtypes("category"), options)
            meta = clear_known_categories(meta, columns)
        has_categories = any(isinstance(dtype, pd.CategoricalDtype) for dtype in ours)
        common = {
            key: _common(our, their)
            for _, keys in sides
            for key, our, their in zip(keys, ours, theirs, strict=True)
            if not _are_alike(our, their)
        }
        return cls(options, meta, not are_alike or has_categories, common, pairs)

    def __call__(self, left: Any, right: Any) -> Any:
        left, right = aligning.align(self.pairs, left, right)
        joined, names = self._merge(left, right), list(self.meta.index.names)
        if joined.index.names != names and set(joined.index.names) == set(names) - {None}:
            joined = joined.reorder_levels(names)
        joined = joined.rename_axis(index=names)
        return self._with_declared_keys(joined) if self.converts_keys else joined

    def _merge(self, left: Any, right: Any) -> Any:
        if self.options["left_index"] == self.options["right_index"]:
            return pd.merge(left, right, **self.options)
        # The result has the index of the side whose keys are named. pandas takes the other side's
        # if this one has no rows, and may mix labels up if levels are keys.
        at, on = (0, "left_on") if self.options["right_index"] else (1, "right_on")
        sides = [left, right]
        named = sides[at]
        is_one_column = len(self.options[on]) == 1 and self.options[on][0] in named.columns
        if len(named) and is_one_column:
            return pd.merge(left, right, **self.options)
        # So the index goes through the join as columns.
        levels = [f"keelring-level-{number}" for number in range(named.index.nlevels)]
        aliases = dict(zip(named.index.names, levels, strict=True))
        keys = [key if key in named.columns else aliases[key] for key in self.options[on]]
        sides[at] = named.rename_axis(index=levels).reset_index()
        sides[1 - at] = sides[1 - at].rename_axis(index=[None] * len(keys))
        # A level that is a key may share its name with a column of the other side. pandas then puts
        # the keys of unmatched rows in that column, and none of the other side's in the index.
        twins = [key for key in self.options[on] if key in sides[1 - at] and key not in named]
        if twins:
            copies = {aliases[key]: f"keelring-key-{aliases[key]}" for key in twins}
            keys = [copies.get(key, key) for key in keys]
            sides[at] = sides[at].assign(**{new: sides[at][old] for old, new in copies.items()})
            sides = [
                side.assign(**{row: range(len(side))})
                for side, row in zip(sides, _ROWS, strict=True)
            ]
        joined = pd.merge(*sides, **self.options | {on: keys})
        for key in twins if self.options["how"] in (("left", "right")[at], "outer") else []:
            values = pd.concat([sides[1 - at][key], sides[at][aliases[key]]], ignore_index=True)
            rows = joined[_ROWS[1 - at]].fillna(joined[_ROWS[at]] + len(sides[1 - at]))
            joined[key] = values.take(rows.to_numpy("int64")).set_axis(joined.index)
        joined = joined.set_index(levels)
        return joined[list(self.meta.columns)].set_axis(self.meta.columns, axis=1)

    def _with_declared_keys(self, joined: Any) -> Any:
        for key in _key_columns(self.meta, self.options):
            values = _widened(joined[key], self.meta[key], self.common.get(key))
            joined[key] = values.set_axis(joined.index)

        is_flat = joined.index.nlevels == 1

        def common(level: Hashable, name: Hashable) -> Any:
            if self.options["left_index"] and self.options["right_index"] and is_flat:
                return self.common.get(level)
            return None if name in self.meta.columns else self.common.get(name)

        levels = [
            _widened(
                partitioning.key_values(joined, level),
                partitioning.key_values(self.meta, level),
                common(level, name),
            )
            for level, name in zip(partitioning.levels(joined), joined.index.names, strict=True)
        ]
        return aligning.with_levels(joined, levels)


def _schema(left: Any, right: Any, options: dict[str, Any]) -> Any:
    """The result's schema, from those of the sides. It has the dtypes of rows that all match."""

    def sample(how: str, rows: int) -> Any:
        sides = [_with_rows(side).iloc[:rows] for side in (left, right)]
        return pd.merge(*sides, **options | {"how": how}).iloc[:0]

    # The sample's keys need not match, and only an inner join then widens no column.
    meta = sample("inner", 1)
    if options["left_index"] and options["right_index"]:
        return meta.set_axis(sample(options["how"], 1).index)
    # Times are never widened, and get the right zone and unit only from a join that has rows.
    times = [name for name, dtype in meta.dtypes.items() if dtype.kind == "M"]
    if not times:
        return meta
    # pandas fails in an outer join of unlike categories of integers.
    left, right = map(_without_integer_categories, (left, right))
    return meta.astype(sample("outer", 2).dtypes[times])


def _without_integer_categories(meta: Any) -> Any:
    def plain(values: Any) -> Any:
        bare = _no_values(values.dtype)
        return bare if bare.dtype.kind in "iu" else values

    levels = [plain(partitioning.key_values(meta, level)) for level in partitioning.levels(meta)]
    columns = {name: plain(values).dtype for name, values in meta.items()}
    return aligning.with_levels(meta.astype(columns), levels)


def _sampleable(meta: Any, keys: list[Hashable]) -> Any:
    """A key without any categories has only missing samples, which pandas cannot make integers."""

    def plain(key: Hashable) -> Any:
        values = partitioning.key_values(meta, key)
        is_bare = isinstance(values.dtype, pd.CategoricalDtype) and values.cat.categories.empty
        return values.astype(values.cat.categories.dtype) if is_bare else values

    columns = {key: plain(key).dtype for key in keys if key in meta.columns}
    levels = [
        plain(level) if level in keys or name in keys else partitioning.key_values(meta, level)
        for level, name in zip(partitioning.levels(meta), meta.index.names, strict=True)
    ]
    return aligning.with_levels(meta.astype(columns), levels)


def _key_columns(meta: Any, options: dict[str, Any]) -> list[Hashable]:
    keys = [key for on in ("on", "left_on", "right_on") for key in options.get(on, [])]
    keys += [f"{key}{suffix}" for key in keys for suffix in options["suffixes"]]
    return [name for name in meta.columns if name in keys]


def _with_rows(meta: Any) -> Any:
    """Dask's own sample has a missing label in an index of categories, which pandas cannot join."""
    levels = [partitioning.key_values(meta, level) for level in partitioning.levels(meta)]
    return aligning.with_levels(meta_nonempty(meta), [meta_nonempty(level) for level in levels])


def _are_alike(one: Any, other: Any) -> bool:
    """pandas calls ordered categories equal even if their values have different widths."""
    return bool(one == other and _no_values(one).dtype == _no_values(other).dtype)


def _common(one: Any, other: Any) -> Any:
    """A dtype that holds the values of both exactly."""
    dtypes = [_no_values(one).dtype, _no_values(other).dtype]
    common = pd.concat(map(_no_values, dtypes)).dtype
    is_unknown = aligning.is_unknown(one) or aligning.is_unknown(other)
    may_round = common.kind == "f" and any(it.kind in "iu" and it.itemsize == 8 for it in dtypes)
    return object if is_unknown or may_round else common


def _no_values(dtype: Any) -> Any:
    is_category = isinstance(dtype, pd.CategoricalDtype)
    return pd.Series([], dtype=dtype.categories.dtype if is_category else dtype)


def _widened(values: Any, declared: Any, common: Any) -> Any:
    """Gives the values the dtype of an empty column, or a wider one if they need it."""
    if isinstance(declared.dtype, pd.CategoricalDtype):
        values = values.astype("category")
        if common is None:
            return values
        # Dask can put partitions together only if their categories have one dtype, and no order.
        return values.cat.rename_categories(values.cat.categories.astype(common)).cat.as_unordered()
    if isinstance(values.dtype, pd.CategoricalDtype):
        values = aligning.decoded(values)
    if values.dtype.kind == declared.dtype.kind == "M" and declared.dt.tz:
        values = values.dt.tz_convert(declared.dt.tz)
    return pd.concat([declared, values], ignore_index=True)
