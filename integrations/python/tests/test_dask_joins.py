"""Every kind of join against pandas: the rows, the index, the dtypes and the steps that follow."""

import warnings

import dask
import dask.dataframe as dd
import distributed
import numpy as np
import pandas as pd
import pytest
from dask.dataframe.utils import clear_known_categories

import keelring
from keelring.dask import Exchange, FallbackWarning

HOWS = ["inner", "left", "right", "outer"]
# Both ways join a partition with the same code.
WAYS = [*((how, "pool") for how in HOWS), ("outer", "fallback")]


@pytest.fixture(scope="module")
def cluster_and_pool():
    """Only the map tasks use the cluster, which saves time."""
    options = dict(processes=False, dashboard_address="127.0.0.1:0", set_as_default=False)
    settings = {"scheduler": "sync", "dataframe.shuffle.method": "tasks"}
    with (
        distributed.Client(n_workers=1, **options) as cluster,
        keelring.LocalPool(64 * 2**20) as pool,
        dask.config.set(settings | {"dataframe.convert-string": False}),
    ):
        yield cluster, pool


@pytest.fixture
def exchanges(cluster_and_pool):
    cluster, pool = cluster_and_pool
    with (
        Exchange(pool.pool_file, client=cluster, fall_back=False) as with_pool,
        Exchange("/missing/pool.toml", client=cluster) as without,
    ):
        yield {"pool": with_pool, "fallback": without}


def table(side, keys):
    """The column `side` numbers the rows."""
    rows = np.arange(len(keys))
    columns = {
        "key": keys,
        "part": keys % 2,
        "id": rows + keys[0] + 3,
        side: rows,
        "both": rows * 1.5,
    }
    return pd.DataFrame(columns | {f"{side}_flag": rows % 2 == 0, f"{side}_text": list("xy") * 6})


# In eight partitions, some have both sides, some have either, and some have none.
LEFT, RIGHT = table("l", np.arange(12) % 6), table("r", np.arange(12) % 6 + 4)

BY_INDEX = dict(left_index=True, right_index=True)
KINDS = {
    # The left side's index, the right side's, and the keys.
    "columns": ("id", None, dict(on="key", indicator=True)),
    "several columns": (None, None, dict(on=["key", "part"])),
    "columns of two names": ("id", None, dict(left_on="key", right_on="r")),
    "a column and a level": ("id", "key", dict(on="key")),
    "a level and a column": ("key", None, dict(on="key")),
    "levels": ("key", "key", dict(on="key")),
    "a column and its namesake index": (None, "key", dict(left_on="key", right_index=True)),
    "a column and an unnamed index": ("id", None, dict(left_on="key", right_index=True)),
    "an index and its namesake column": ("key", None, dict(left_index=True, right_on="key")),
    "an unnamed index and a column": (None, "r", dict(left_index=True, right_on="key")),
    "a level and an index": ("id", "r", dict(left_on="id", right_index=True)),
    "an index and a level": ("key", "r", dict(left_index=True, right_on="r")),
    "indexes": ("key", "key", BY_INDEX),
    "indexes of two names": ("l", "r", BY_INDEX),
    "indexes of two levels": (["key", "part"], ["part", "key"], BY_INDEX),
    "indexes that share a level": (["id", "key"], ["key", "r"], BY_INDEX),
    "an index and one of two levels": (["l", "id"], "id", BY_INDEX),
    "a column beside two levels": (["id", "l"], "key", dict(left_on="key", right_index=True)),
    "columns and two levels": (
        "id",
        ["key", "part"],
        dict(left_on=["key", "part"], right_index=True),
    ),
}


def indexed(frame, index):
    return frame if index is None else frame.set_index(index)


def lazy(frame):
    return dd.from_map(lambda at: frame.iloc[at::3], range(3), meta=frame.iloc[:0])


def merge(exchange, *sides, **options):
    with warnings.catch_warnings(category=FallbackWarning, action="ignore"):
        return exchange.merge(*sides, npartitions=8, **options)


def assert_same(actual, expected, has_index=True):
    def ordered(frame):
        names = [f"level {name}" for name in frame.index.names]
        frame = frame.rename_axis(names).reset_index(drop=not has_index)
        return frame.iloc[np.argsort(list(map(str, frame.values.tolist())))].reset_index(drop=True)

    assert actual.index.names == expected.index.names
    pd.testing.assert_frame_equal(ordered(actual), ordered(expected), check_exact=True)


def assert_partitions_are_as_declared(joined):
    """Only a missing value may widen a dtype, as it does in pandas."""
    declared = joined._meta
    for part in dask.compute(*joined.to_delayed()):
        assert part.index.names == declared.index.names
        pd.testing.assert_index_equal(part.columns, declared.columns)
        for name in part.columns[part.notna().all()]:
            assert part[name].dtype.name == declared[name].dtype.name, name


def later_steps(frame):
    """Steps that Dask plans by the schema. Each gives a data frame."""
    flat = frame.reset_index()
    yield flat.drop(columns="index", errors="ignore")
    if "key" in frame.columns:
        by_key = frame.dropna(subset=["key"]).set_index("key")[["both_x"]]
        yield (by_key.sort_index() if isinstance(by_key, pd.DataFrame) else by_key).loc[3:5]
    if "key" in flat.columns:
        yield frame.groupby("key")[["both_x", "both_y"]].sum()


@pytest.mark.parametrize("how, way", WAYS)
@pytest.mark.parametrize("kind", KINDS)
def test_a_join_and_its_later_steps_equal_those_of_pandas(exchanges, kind, how, way):
    left_index, right_index, keys = KINDS[kind]
    left, right = indexed(LEFT, left_index), indexed(RIGHT, right_index)
    right = right.drop(columns="id", errors="ignore")
    expected = left.merge(right, how, **keys)
    if kind == "columns and two levels":
        # pandas gives a row without a left side the label of the last left row.
        expected.index = expected.index.where(expected.l.notna())
    joined = merge(exchanges[way], lazy(left), lazy(right), how=how, **keys).persist()

    # After a join on columns the index only counts rows, which Dask does in each partition.
    has_index = expected.index.names != [None] or "left_index" in keys or "right_index" in keys
    assert_partitions_are_as_declared(joined)
    assert_same(joined.compute(), expected, has_index)
    for ours, right in zip(later_steps(joined), later_steps(expected), strict=True):
        assert_same(ours.compute(), right, right.index.names != [None])


@pytest.mark.parametrize("how", HOWS)
@pytest.mark.parametrize("is_left", [True, False])
def test_a_column_that_is_named_like_a_key_level_gets_unmatched_keys(exchanges, is_left, how):
    sides = [LEFT.set_index("key", drop=is_left), RIGHT.set_index("key", drop=not is_left)]
    keys = (
        dict(left_on="key", right_index=True) if is_left else dict(right_on="key", left_index=True)
    )
    joined = merge(exchanges["pool"], *map(lazy, sides), how=how, **keys)
    assert_same(joined.compute(), pd.merge(*sides, how, **keys))


@pytest.mark.parametrize("kind", ["columns", "a column and its namesake index"])
def test_a_key_may_have_no_categories_at_all(exchanges, kind):
    _, right_index, keys = KINDS[kind]
    left = LEFT.iloc[:0].astype({"key": "category"})
    right = indexed(RIGHT.astype({"key": "uint8"}), right_index)
    joined = merge(exchanges["pool"], lazy(left), lazy(right), how="outer", **keys)
    assert sorted(joined.key.compute()) == sorted(RIGHT.key)


@pytest.mark.parametrize("how", HOWS)
@pytest.mark.parametrize("dtype, other", [("int64", float), ("str", "string")])
def test_categories_have_one_dtype_in_all_partitions(exchanges, dtype, other, how):
    left = LEFT.astype({"key": other}).set_index("key")
    right = RIGHT.astype({"key": dtype}).astype({"key": "category"})
    for keys in dict(on="key"), dict(left_index=True, right_on="key"):
        joined = merge(exchanges["pool"], lazy(left), lazy(right), how=how, **keys)
        assert sorted(joined.compute().key) == sorted(left.merge(right, how, **keys).key)


@pytest.mark.parametrize("how", HOWS)
def test_ordered_categories_join_an_index_of_other_categories(exchanges, how):
    left = LEFT.astype({"key": pd.CategoricalDtype(range(9, -1, -1), ordered=True)})
    right = RIGHT.astype({"key": pd.CategoricalDtype(range(10))}).set_index("key", drop=False)
    keys = dict(how=how, left_on="key", right_index=True)
    joined = merge(exchanges["pool"], lazy(left), lazy(right), **keys)
    assert sorted(joined.compute().key) == sorted(left.merge(right, **keys).key)


@pytest.mark.parametrize("how", HOWS)
def test_ordered_categories_of_two_widths_join(exchanges, how):
    def ordered(side, dtype):
        return side.astype({"key": pd.CategoricalDtype(pd.Index(range(10), dtype), ordered=True)})

    left, right = ordered(LEFT, "int64"), ordered(RIGHT, "int32")
    joined = merge(exchanges["pool"], lazy(left), lazy(right), how=how, on="key")
    assert sorted(joined.compute().key) == sorted(left.merge(right, how, "key").key)
    left, right = left.set_index("key"), right.set_index("key")
    joined = merge(exchanges["pool"], lazy(left), lazy(right), how=how, **BY_INDEX)
    assert sorted(joined.compute().index) == sorted(left.merge(right, how, **BY_INDEX).index)


@pytest.mark.parametrize("how", ["inner", "left", "right"])
def test_unlike_categories_of_integers_join_beside_a_column_of_times(exchanges, how):
    left = LEFT.astype({"key": "category"}).assign(time=pd.Timestamp(2020, 1, 1))
    right = RIGHT.astype({"key": "category"})
    joined = merge(exchanges["pool"], lazy(left), lazy(right), how=how, on="key")
    assert_same(joined.compute(), left.merge(right, how, "key"), has_index=False)


@pytest.mark.parametrize("how", HOWS)
def test_unknown_categories_of_an_index_keep_their_labels(exchanges, how):
    def summed(side, name, is_ordered):
        # Dask cannot group partitions that have different ordered categories.
        side = dd.from_pandas(side[["key", name]], 1).astype({"key": "category"})
        side["key"] = side.key.cat.as_ordered() if is_ordered else side.key
        return side.groupby("key", observed=True).sum()

    sides = [summed(LEFT, "l", True), summed(RIGHT, "r", False)]
    joined = merge(exchanges["pool"], *sides, how=how, **BY_INDEX).compute()
    wanted = LEFT.drop_duplicates("key").merge(RIGHT.drop_duplicates("key"), how, "key")
    assert sorted(joined.index) == sorted(wanted.key)


def test_large_ids_in_an_index_of_categories_are_not_rounded(exchanges):
    ids = [7, *(2**60 + 1_000_003 * at for at in range(1, 4))]
    left = pd.DataFrame({"l": range(4)}, pd.CategoricalIndex(ids, name="key"))
    right = pd.DataFrame({"r": range(4)}, pd.Index(ids, "uint64", name="key"))
    joined = merge(exchanges["pool"], lazy(left), lazy(right), how="left", **BY_INDEX)
    assert sorted(joined.compute().index.tolist()) == ids


def keyed(keys, side, kind):
    """A side of the join `kind` that has only its keys and the numbers of its rows."""
    frame = pd.DataFrame({"key": keys, side: range(len(keys))})
    return indexed(frame, "key" if KINDS[kind]["lr".index(side)] == "key" else None)


def matches(joined):
    """Each row's key, and the number of its row on each side."""
    keys = joined.key if "key" in joined.columns else joined.index
    numbers = (joined[side].fillna(-1).astype(int).tolist() for side in "lr")
    return sorted(zip(keys.tolist(), *numbers, strict=True))


def expected_matches(keys, how):
    """The left side lacks the last of these keys, and the right side the first."""
    rows = [(key, at if key != keys[-1] else -1, at - 1) for at, key in enumerate(keys)]
    return rows[how in ("inner", "right") : len(rows) - (how in ("inner", "left"))]


THREE_KINDS = ["columns", "a column and its namesake index", "indexes"]


@pytest.mark.parametrize("how", HOWS)
@pytest.mark.parametrize("kind", THREE_KINDS)
@pytest.mark.parametrize(
    "dtypes",
    [
        "int64 uint64",
        "uint64 Int64",
        "int64 Int64",
        "category uint64",
        "int64 category",
        "uint64[pyarrow] Int64",
    ],
)
def test_large_ids_of_unlike_dtypes_are_neither_confused_nor_rounded(exchanges, dtypes, kind, how):
    ids, (ours, theirs) = [3, *range(2**60 + 1, 2**60 + 6)], dtypes.split()
    left = keyed(pd.Series(ids[:-1], dtype=ours), "l", kind)
    right = keyed(pd.Series(ids[1:], dtype=theirs), "r", kind)
    joined = merge(exchanges["pool"], lazy(left), lazy(right), how=how, **KINDS[kind][2])
    assert matches(joined.compute()) == expected_matches(ids, how)


@pytest.mark.parametrize("dtype", ["int64", "uint64"])
def test_a_missing_key_rounds_no_id_in_two_indexes_of_unlike_categories(exchanges, dtype):
    ids = pd.Index(range(2**60 + 1, 2**60 + 40), dtype)
    codes = [*range(len(ids) - 1), -1] * 2
    left = keyed(pd.Categorical.from_codes(codes, ids[:-1], ordered=True), "l", "indexes")
    right = keyed(pd.Categorical(ids[:0:-1].repeat(2)), "r", "indexes")
    joined = merge(exchanges["pool"], lazy(left), lazy(right), how="outer", **BY_INDEX).compute()
    assert set(map(int, joined.index.dropna().tolist())) == set(ids)


@pytest.mark.parametrize("how", HOWS)
def test_a_missing_string_matches_a_missing_object(exchanges, how):
    def side(name, dtype):
        return lazy(pd.DataFrame({name: [0]}, pd.Index([None], dtype)))

    sides = side("l", "string"), side("r", object)
    joined = merge(exchanges["pool"], *sides, how=how, **BY_INDEX).compute()
    assert joined.values.tolist() == [[0, 0]]


@pytest.mark.parametrize("how", ["right", "outer"])
@pytest.mark.parametrize("kind", THREE_KINDS)
@pytest.mark.parametrize("dtype", ["int64", "Int64", "category"])
def test_a_missing_category_rounds_no_large_id(exchanges, dtype, kind, how):
    ids = list(range(2**60 + 1, 2**60 + 40))
    left = keyed(pd.Series(ids[:-1], dtype=dtype), "l", kind)
    right = keyed(pd.Categorical.from_codes(range(-1, len(ids)), ids), "r", kind)
    joined = merge(exchanges["pool"], lazy(left), lazy(right), how=how, **KINDS[kind][2]).compute()
    keys = joined.key if "key" in joined.columns else joined.index
    assert len(keys) == len(ids) + 1
    assert sorted(map(int, keys.dropna().tolist())) == ids


@pytest.mark.parametrize("how", HOWS)
@pytest.mark.parametrize("keys", [range(6), pd.date_range("2020", periods=6)], ids=["ids", "times"])
def test_unknown_categories_join_plain_keys_of_their_kind(exchanges, keys, how):
    left, right = lazy(keyed(keys[:-1], "l", "columns")), lazy(keyed(keys[1:], "r", "columns"))
    for sides in (
        (left.astype({"key": "category"}), right),
        (left, right.astype({"key": "category"})),
    ):
        joined = merge(exchanges["pool"], *sides, how=how, on="key")
        assert matches(joined.compute()) == expected_matches(list(keys), how)


@pytest.mark.parametrize("keys", [["1", "2"], [1.0, 1.5], np.array([1, 2**64 - 1], "uint64")])
def test_keys_that_do_not_fit_the_other_sides_integers_are_refused(exchanges, keys):
    plain = lazy(keyed(keys, "l", "columns"))
    for left in plain.astype({"key": "category"}), *[plain] * (plain.key.dtype == "uint64"):
        with pytest.raises(TypeError, match="astype"):
            merge(exchanges["pool"], left, lazy(RIGHT), on="key").compute()


@pytest.mark.parametrize("how", HOWS)
@pytest.mark.parametrize("kind", THREE_KINDS)
def test_ordered_categories_of_str_and_of_objects_keep_their_order(exchanges, kind, how):
    def side(name, dtype):
        grades = pd.Index(["low", "middle", "high"], dtype)
        return lazy(keyed(pd.Categorical(grades, grades, ordered=True), name, kind))

    sides = side("l", "str"), side("r", object)
    joined = merge(exchanges["pool"], *sides, how=how, **KINDS[kind][2]).compute()
    keys = joined.key if "key" in joined.columns else joined.index
    assert sorted(keys[keys > "low"]) == ["high", "middle"]


def as_times(unit, zone):
    return lambda keys: (
        pd.to_datetime(keys, unit="D", utc=True).dt.as_unit(unit).dt.tz_convert(zone)
    )


def as_text(dtype):
    return lambda keys: keys.astype(str).astype(dtype)


KEY_TYPES = {
    "widths": (lambda keys: keys.astype("int32"), lambda keys: keys),
    "floats": (lambda keys: keys.astype(float), lambda keys: keys),
    "nullable": (lambda keys: keys.astype("Int64").where(keys != 5), lambda keys: keys),
    "large": (lambda keys: keys * 4097 + 2**60,) * 2,
    "zones": (as_times("us", "UTC"), as_times("us", "Asia/Tokyo")),
    "units": (as_times("s", "UTC"), as_times("ns", "UTC")),
    "strings": (as_text("str"), as_text(object)),
    "one side's categories": (as_text("category"), as_text("str")),
    "other categories": (as_text("category"),) * 2,
    "equal categories": (lambda keys: keys.astype(pd.CategoricalDtype(range(10))),) * 2,
}


@pytest.mark.parametrize("how", HOWS)
@pytest.mark.parametrize("kind", ["columns", "a column and its namesake index", "indexes"])
@pytest.mark.parametrize("types", KEY_TYPES)
def test_keys_get_the_dtype_that_pandas_gives_them(exchanges, types, kind, how):
    left_index, right_index, keys = KINDS[kind]
    left = indexed(LEFT.assign(key=KEY_TYPES[types][0](LEFT.key)), left_index)
    right = indexed(RIGHT.assign(key=KEY_TYPES[types][1](RIGHT.key)), right_index)
    joined = merge(exchanges["pool"], lazy(left), lazy(right), how=how, **keys)
    assert_same(joined.compute(), left.merge(right, how, **keys), kind != "columns")


@pytest.mark.parametrize("how, way", WAYS)
@pytest.mark.parametrize("columns", [["l_text", "r_text"], ["l", "r"], ["key"]], ids="-".join)
def test_categories_that_dask_does_not_know_yet_stay_the_real_ones(exchanges, columns, how, way):
    def categorized(frame):
        frame = frame.astype({"key": "str"})
        return frame.astype({name: "category" for name in columns if name in frame.columns})

    joined = merge(
        exchanges[way], *(categorized(lazy(at)) for at in (LEFT, RIGHT)), how=how, on="key"
    )
    expected = categorized(LEFT).merge(categorized(RIGHT), how, "key")
    assert_partitions_are_as_declared(joined)
    actual = joined.compute()
    for name in columns:
        real = {*range(12), *"xy0123456789"}
        assert set(expected[name].dropna()) <= set(actual[name].cat.categories) <= real
    plain = dict.fromkeys(columns, object)
    assert_same(actual.astype(plain), expected.astype(plain), has_index=False)


@pytest.mark.parametrize("how", HOWS)
def test_known_categories_are_declared_only_if_every_partition_has_them(exchanges, how):
    right = RIGHT.astype({"key": pd.CategoricalDtype(range(10))})
    keys = dict(how=how, left_index=True, right_on="key")
    joined = merge(exchanges["pool"], lazy(LEFT), lazy(right), **keys)
    assert sorted(joined.key.compute()) == sorted(LEFT.merge(right, **keys).key)
    if joined.key.dtype == "category" and joined.key.cat.known:
        assert all(
            part.key.dtype == joined.key.dtype for part in dask.compute(*joined.to_delayed())
        )


@pytest.mark.parametrize("way", ["pool", "fallback"])
def test_a_shuffle_adds_no_category(exchanges, way):
    source = lazy(LEFT).astype({"l": "category"})
    with warnings.catch_warnings(category=FallbackWarning, action="ignore"):
        for rows, categories in (source, range(12)), (source[source.key < 0], []):
            shuffled = exchanges[way].shuffle(rows, "key", npartitions=8)
            assert set(shuffled.compute().l.cat.categories) == set(categories)


def with_unknown_categories(keys, side):
    frame = lazy(keyed(keys.astype("category"), side, "columns"))
    return frame.assign(key=frame.key.cat.as_unknown())


def test_a_join_of_columns_keeps_none_in_a_key_of_objects(exchanges):
    left = keyed(pd.Series(["a", None, "c"], dtype=object), "l", "columns")
    right = keyed(pd.Series(["a", "b", "c"], dtype="string"), "r", "columns")
    assert left.merge(right, how="left", on="key").key[1] is None
    joined = merge(exchanges["pool"], lazy(left), lazy(right), how="left", on="key").compute()
    (key,) = joined.key[joined.l == 1]
    assert key is None


def test_an_outer_join_of_categories_of_arrow_integers_takes_a_missing_key(exchanges):
    left = with_unknown_categories(pd.Series([*range(30), None], dtype="int64[pyarrow]"), "l")
    right = with_unknown_categories(pd.Series(range(10, 40), dtype="int64[pyarrow]"), "r")
    joined = merge(exchanges["pool"], left, right, how="outer", on="key")
    assert len(joined.compute()) == 41


@pytest.mark.parametrize("kind", THREE_KINDS)
@pytest.mark.parametrize(
    "dtypes",
    ["int64? UInt64?", "uint64? Int64!", "M8[ns]! M8[us]", "uint8 Int32"],
)
def test_an_outer_join_takes_keys_on_which_pandas_fails(exchanges, dtypes, kind):
    """A question mark stands for unknown categories, and an exclamation mark for known ones."""
    keys = [3, *range(2**60 + 1, 2**60 + 6)] if "64" in dtypes else list(range(6))
    keys = list(pd.date_range("2020", periods=6)) if "M8" in dtypes else keys

    def side(name, dtype, keys):
        values = pd.Series(keys, dtype=dtype.rstrip("?!"))
        frame = keyed(values.astype("category") if dtype[-1] in "?!" else values, name, kind)
        meta = clear_known_categories(frame.iloc[:0]) if "?" in dtype else frame.iloc[:0]
        return dd.from_map(
            lambda at: frame.iloc[at::2], range(2), meta=meta, enforce_metadata=False
        )

    sides = map(side, "lr", dtypes.split(), (keys[:-1], keys[1:]))
    joined = merge(exchanges["pool"], *sides, how="outer", **KINDS[kind][2])
    assert matches(joined.compute()) == expected_matches(keys, "outer")


def test_an_outer_join_of_columns_takes_unlike_categories_of_plain_integers(exchanges):
    left = with_unknown_categories(pd.Series(range(30)), "l")
    right = with_unknown_categories(pd.Series(range(10, 40)), "r")
    rows = merge(exchanges["pool"], left, right, how="outer", on="key").compute()
    assert sorted(rows.key) == list(range(40))


@pytest.mark.parametrize("is_left", [True, False])
def test_categories_beside_a_key_of_another_name_are_not_rounded(exchanges, is_left):
    ids = list(range(2**60 + 1, 2**60 + 6))
    keys = pd.Categorical.from_codes([0, 1, 2, 3, -1], ids), ids[1:]
    left, right = map(pd.DataFrame, ({"a": keys[not is_left]}, {"b": keys[is_left]}))
    options = dict(how="outer", left_on="a", right_on="b")
    rows = merge(exchanges["pool"], lazy(left), lazy(right), **options).compute()
    assert set(map(int, [*rows.a.dropna(), *rows.b.dropna()])) == set(ids)


def test_a_call_changes_no_setting_of_dask_that_other_threads_would_see(exchanges, monkeypatch):
    def noting(self, settings=None, *args, **options):
        names.extend(settings or ())
        change(self, settings, *args, **options)

    names, change = [], dask.config.set.__init__
    monkeypatch.setattr(dask.config.set, "__init__", noting)
    exchanges["pool"].shuffle(lazy(LEFT), "key")
    assert "dataframe.convert-string" not in names


@pytest.mark.parametrize("how", ["inner", "left", "right"])
def test_an_index_of_categories_with_a_missing_label_is_not_rounded(exchanges, how):
    ids = [2**60 + at for at in (2, 1, 3, 2)]
    labels = pd.Categorical.from_codes([-1, 1, 0, 2, 1], sorted(set(ids)))
    left, right = pd.DataFrame({"l": [0, *ids]}, labels), pd.DataFrame({"r": ids}, ids)
    left, right = (side % 2**60 for side in (left, right))
    sides = [
        dd.from_map(side.take, [range(len(side))], meta=side.iloc[:0], enforce_metadata=False)
        for side in (left, right)
    ]
    joined = exchanges["pool"].merge(*sides, how, left_index=True, right_index=True)
    rows = joined.compute().dropna()
    assert sorted(rows.l) == [1, 2, 2, 2, 2, 3]
    assert list(rows.l) == list(rows.r) == [int(label) - 2**60 for label in rows.index]
