"""The adapter against pandas, on awkward data. `scripts/dask` has the faults."""

import datetime
import decimal
import inspect
import subprocess
import sys
import time

import dask
import dask.dataframe as dd
import distributed
import numpy as np
import pandas as pd
import pyarrow as pa
import pytest
from conftest import eventually, sealed_pages

import keelring
from keelring.dask import Exchange, FallbackWarning, partitioning, tasks


@pytest.fixture(scope="module")
def cluster():
    options = dict(n_workers=2, threads_per_worker=2, dashboard_address="127.0.0.1:0")
    with distributed.Client(**options) as cluster:
        with dask.config.set({"dataframe.convert-string": False}):
            yield cluster


@pytest.fixture
def exchange(cluster, pool):
    with Exchange(pool.pool_file, fall_back=False) as exchange:
        yield exchange


@pytest.fixture(params=["through the pool", "through Dask"])
def either(request, exchange):
    """An exchange that has a pool, and then one that has none."""
    if request.param == "through the pool":
        yield exchange
        return
    with Exchange("/missing/pool.toml") as without, pytest.warns(FallbackWarning):
        yield without


def assert_same_rows(actual, expected):
    def ordered(frame):
        return frame.sort_values(list(frame.filter(like="row")), ignore_index=True)

    pd.testing.assert_frame_equal(ordered(actual.compute()), ordered(expected), check_exact=True)


def sample(rows, keys, seed):
    rng = np.random.default_rng(seed)
    return pd.DataFrame({"key": rng.integers(0, keys, rows), "row": np.arange(rows, dtype=float)})


def test_tasks_carry_on_after_their_process_has_lost_a_lease(pool):
    job, frame = tasks.Job(str(pool.pool_file), "job", 1.0), sample(100, 10, 1)

    def lose_a_lease(server):
        # After an earlier loss, the client needs a moment to get the lease that it is to lose.
        eventually(lambda: job.client().stats()["servers"][server]["reachable"])
        before = job.client().stats()["leases_lost"]
        pool.replace_server(server)
        eventually(lambda: job.client().stats()["leases_lost"] > before)

    with pool.connect() as driver:
        lose_a_lease(0)
        with tasks.past_losses(driver.join_group, "job") as group:
            tasks.PartitionWriter(job, "stage", ["key"], 1)(frame)
            nothing = np.zeros(1, tasks._LOCATION).tobytes()
            index = job.put(group, nothing)
            # The reduce task's one parcel is on the server that stays.
            lose_a_lease(1 - index.server)
            assert tasks.PartitionReader(job, index, 1, frame[:0])(0).empty


def test_a_shuffle_keeps_every_value_and_brings_equal_keys_together(either):
    frame = sample(600, 40, 1).set_index(pd.Index(range(1000, 1600), name="id"))
    frame["text"] = pd.array(["a", None, "ü"] * 200, "string")
    frame["objects"] = [decimal.Decimal("1.10"), None, (1, "x")] * 200
    frame["category"] = pd.Categorical(["x", "y", None] * 200)
    frame["nullable"] = pd.array([1, None, 2**62] * 200, "Int64")
    frame["time"] = pd.date_range("2020", periods=600, tz="Asia/Tokyo")
    frame["list"] = pd.array([[1], [], None] * 200, pd.ArrowDtype(pa.list_(pa.int8())))
    source = dd.from_pandas(frame, 5)
    with dask.config.set({"dataframe.convert-string": True}):
        shuffled = either.shuffle(source, "key", npartitions=7)
    parts = dask.compute(*shuffled.to_delayed())
    assert len(parts) == 7 and sum(part.key.nunique() for part in parts) == frame.key.nunique()
    assert max(map(len, parts)) < 300
    pd.testing.assert_frame_equal(shuffled.compute().sort_index(), frame, check_exact=True)


@pytest.mark.parametrize("how", ["inner", "left", "right", "outer"])
def test_a_join_equals_that_of_pandas(either, how):
    left, right = sample(500, 300, 2), sample(400, 400, 3)
    options = dict(how=how, on="key", suffixes=("_l", "_r"), indicator=True)
    joined = either.merge(dd.from_pandas(left, 4), dd.from_pandas(right, 3), **options)
    assert_same_rows(joined, left.merge(right, **options))


def test_merge_has_the_parameters_of_dasks_own():
    def parameters(function):
        return [(at.name, at.default) for at in inspect.signature(function).parameters.values()]

    assert parameters(Exchange.merge)[2:] == parameters(dd.DataFrame.merge)[1:]


@pytest.mark.parametrize("how", ["inner", "left", "right", "outer"])
@pytest.mark.parametrize(
    "keys",
    [
        dict(left_index=True, right_index=True),
        dict(left_on="key", right_index=True),
        dict(left_index=True, right_on="key"),
    ],
    ids="-".join,
)
def test_a_join_on_unnamed_indexes_equals_that_of_pandas(either, how, keys):
    left, right = sample(200, 300, 13), sample(300, 250, 14).iloc[50:]
    joined = either.merge(dd.from_pandas(left, 3), dd.from_pandas(right, 2), how, **keys)
    assert_same_rows(joined, left.merge(right, how, **keys))


@pytest.mark.parametrize("names", [["a", "b"], ["b", "a"], ["c", "a"], ["b"]], ids="".join)
def test_the_levels_of_two_indexes_are_paired_by_name(either, names):
    def grouped(levels, seed):
        frame = sample(200, 9, seed)
        frame = frame.assign(a=frame.key, b=frame.row % 7, c=frame.row % 2)
        source = dd.from_pandas(frame, 3).groupby(levels)[["row"]].sum(split_out=2)
        return source, frame.groupby(levels)[["row"]].sum()

    (left, whole_left), (right, whole_right) = grouped(["a", "b"], 23), grouped(names, 24)
    options = dict(left_index=True, right_index=True)
    joined = either.merge(left, right, npartitions=5, **options)
    assert_same_rows(joined, whole_left.merge(whole_right, **options))


def test_a_series_and_a_tuple_of_keys_are_taken_as_dask_takes_them(either):
    left = sample(90, 40, 15)
    source = dd.from_pandas(left, 3)
    assert_same_rows(either.merge(source, source, on=("key", "row")), left)
    joined = either.merge(source[["key"]], source.row)
    assert_same_rows(joined, left)


@pytest.mark.parametrize("npartitions", [1, 5])
def test_a_side_may_be_pandas_and_have_its_times_in_another_unit(either, npartitions):
    left = pd.DataFrame({"key": TIMES.dt.as_unit("s"), "row": range(len(TIMES))})
    # pandas gives the finer unit, unless both sides happen to have the same keys in the same order.
    right = left.assign(key=TIMES.dt.as_unit("ns")).iloc[::-1]
    joined = either.merge(dd.from_pandas(left, 3), right, on="key", npartitions=npartitions)
    assert_same_rows(joined, left.merge(right, on="key"))


def test_a_result_can_be_worked_on_like_any_data_frame(either):
    def work(joined):
        return joined.assign(row=joined.row_x * 1000 + joined.row_y, more=joined.row_x + 1)

    left, right = sample(90, 40, 21), sample(80, 40, 22).rename_axis("id")
    sources = dd.from_pandas(left, 3), dd.from_pandas(right, 4)
    assert_same_rows(work(either.merge(*sources, on="key")), work(left.merge(right, on="key")))
    shuffled = either.shuffle(sources[1], "key").reset_index()
    assert list(shuffled.columns) == ["id", "key", "row"]
    assert_same_rows(shuffled, right.reset_index())


def test_rows_go_to_the_same_partitions_without_a_pool(exchange):
    def placement(exchange):
        shuffled = exchange.shuffle(dd.from_pandas(sample(300, 99, 16), 9), "key", npartitions=4)
        return [set(part.row) for part in dask.compute(*shuffled.to_delayed())]

    with Exchange("/missing/pool.toml") as without, pytest.warns(FallbackWarning):
        assert placement(without) == placement(exchange)


@pytest.mark.parametrize("state", ["full", "stopped", "without a file"])
def test_dask_takes_over_from_a_pool_that_is(cluster, state):
    left, right = sample(200_000, 300_000, 18), sample(1_000, 300_000, 19)
    sources = dd.from_pandas(left, 8), dd.from_pandas(right, 2)
    with keelring.LocalPool(2**21) as pool:
        if state == "stopped":
            pool.stop_server(0)
        file = pool.pool_file.with_name("missing") if state == "without a file" else pool.pool_file
        with Exchange(file) as exchange:
            with pytest.warns(FallbackWarning):
                joined = exchange.merge(*sources, "outer", "key")
            with pytest.warns(FallbackWarning):
                shuffled = exchange.shuffle(sources[0], "key", npartitions=3)
            if state == "full":
                # The failed calls have made room again.
                small = exchange.shuffle(sources[1], "key")
                assert exchange.nbytes > 0
                assert_same_rows(small, right)
        assert_same_rows(joined, left.merge(right, "outer", "key"))
        assert_same_rows(shuffled, left)
        assert shuffled.npartitions == 3


def test_dask_takes_over_when_too_few_servers_answer_for_a_new_group(cluster, pool):
    rows = sample(99, 9, 26)
    with Exchange(pool.pool_file) as exchange:
        exchange.shuffle(dd.from_pandas(rows, 2), "key")
        pool.stop_server(0)
        with pytest.warns(FallbackWarning):
            shuffled = exchange.shuffle(dd.from_pandas(rows, 2), "key")
    assert_same_rows(shuffled, rows)


@pytest.mark.parametrize("cause", ["a full pool", "an error of the user's"])
def test_a_failed_call_leaves_no_rows_even_if_its_tasks_seal_later(cluster, cause, tmp_path):
    def load(number):
        """One task seals, the next fails the call, and the last seals only after that."""
        (tmp_path / str(number)).touch()
        while number and not (tmp_path / ("2" if number == 1 else "failed")).exists():
            time.sleep(0.02)
        if number == 1 and cause != "a full pool":
            raise ZeroDivisionError
        return pd.DataFrame({"key": np.arange(2**21 if number == 1 else 1000)})

    def is_working(dask_worker):
        return bool(dask_worker.state.executing)

    source = dd.from_map(load, range(3), meta={"key": "int64"})
    with keelring.LocalPool(2**23) as pool, Exchange(pool.pool_file, fall_back=False) as exchange:
        earlier = exchange.shuffle(dd.from_pandas(sample(99, 9, 25), 2), "key")
        before = sealed_pages(pool)
        try:
            with pytest.raises((keelring.PoolFullError, ZeroDivisionError)):
                exchange.shuffle(source, "key")
        finally:
            (tmp_path / "failed").touch()
        eventually(lambda: not any(cluster.run(is_working).values()))
        eventually(lambda: sealed_pages(pool) == before)
        assert_same_rows(earlier, sample(99, 9, 25))


def test_an_error_of_the_users_own_is_not_taken_for_the_pools(cluster, pool):
    source = dd.from_pandas(sample(9, 9, 20), 2)
    broken = source.map_partitions(lambda frame: open("/missing"), meta=source.head(0))
    with Exchange(pool.pool_file) as exchange, pytest.raises(FileNotFoundError):
        exchange.shuffle(broken, "key")


def test_empty_inputs_and_outputs(either):
    left, right = sample(6, 3, 4), sample(6, 3, 5)
    source = dd.from_pandas(right, 3)
    joined = either.merge(dd.from_pandas(left, 2), source, on="key", npartitions=9)
    assert_same_rows(joined, left.merge(right, on="key"))
    joined = either.merge(dd.from_pandas(left, 2), source[source.key < 0], "left", "key")
    assert_same_rows(joined, left.merge(right[right.key < 0], "left", "key"))


def test_joins_chain_and_take_several_keys_and_named_indexes(either):
    first = sample(300, 20, 6).assign(other=lambda frame: frame.row % 3)
    third = sample(30, 20, 7).set_index("key").sort_index()
    source = dd.from_pandas(first, 3)
    joined = either.merge(source, source, on=["key", "other"])
    joined = either.merge(joined, dd.from_pandas(third, 2), on="key")
    assert_same_rows(joined, first.merge(first, on=["key", "other"]).merge(third, on="key"))


def test_parquet_files_that_dask_fuses_into_fewer_partitions(either, tmp_path):
    frame = sample(800, 50, 11).assign(unused="x" * 100)
    dd.from_pandas(frame, 8).to_parquet(tmp_path, write_index=False, compression=None)
    source, expected = (
        dd.read_parquet(tmp_path, filesystem="arrow")[["key", "row"]],
        frame[["key", "row"]],
    )
    assert len(source.map_partitions(len).to_delayed()) < source.npartitions
    joined = either.merge(source, source[source.row < 99], on="key")
    expected = expected.merge(expected[expected.row < 99], on="key")
    assert_same_rows(joined, expected)
    totals = joined.groupby("key").row_y.sum().compute().sort_index()
    pd.testing.assert_series_equal(totals, expected.groupby("key").row_y.sum())


def test_a_failed_map_task_fails_the_call_and_not_the_exchange(exchange):
    source = dd.from_pandas(sample(100, 9, 12), 4)
    broken = source.map_partitions(lambda frame: 1 / 0, meta=source.head(0))
    with pytest.raises(ZeroDivisionError):
        exchange.shuffle(broken, "key")
    assert_same_rows(exchange.shuffle(source, "key"), sample(100, 9, 12))


NUMBERS = [*range(30), None]
WORDS = [*"abcdefghijklmnopqrstuvwxyz", None]
TIMES = pd.Series([*pd.date_range("2020", periods=30, freq="h", tz="UTC"), None])
DATES = [*(datetime.date(2020, 1, day) for day in range(1, 30)), None]


@pytest.mark.parametrize(
    "forms",
    [
        [pd.Series(NUMBERS, dtype=dtype) for dtype in ("f4", "f8", "Int8", "int64[pyarrow]")]
        + [pd.Series(NUMBERS, dtype="category"), pd.Series([-0.0, *NUMBERS[1:-1], -np.nan])],
        [pd.Series(WORDS, dtype=dtype) for dtype in (object, "str", "string", "category")]
        + [pd.Series(WORDS, dtype=pd.ArrowDtype(pa.string()))],
        [TIMES, TIMES.dt.as_unit("s"), TIMES.dt.as_unit("ns").dt.tz_convert("Asia/Tokyo")]
        + [TIMES.astype(pd.ArrowDtype(pa.timestamp("ms", "UTC")))],
        [(TIMES - TIMES[0]).dt.as_unit(unit) for unit in ("s", "ns")],
        [pd.Series([False, True]), pd.Series([0, 1]), pd.Series([False, True], dtype="boolean")],
        [pd.Series(DATES), pd.Series(DATES, dtype="category")],
    ],
    ids=["numbers", "text", "times", "durations", "booleans", "dates"],
)
def test_equal_keys_of_any_dtype_go_to_the_same_partition(forms):
    def placement(column):
        blocks = partitioning.split(pd.DataFrame({"key": column}), ["key"], 1000)
        return {row: target for target, block in blocks for row in block.index}

    assert len(set(placement(forms[0]).values())) > len(forms[0]) / 2
    assert all(placement(form) == placement(forms[0]) for form in forms)


def test_keys_that_might_be_misplaced_are_refused(exchange):
    numbers = dd.from_pandas(sample(9, 9, 8), 2)
    objects = dd.from_pandas(pd.DataFrame({"key": pd.Series([1, 1.0, True], dtype=object)}), 2)
    with pytest.raises(TypeError, match="astype"):
        exchange.merge(numbers, objects, on="key")
    with pytest.raises(TypeError, match="astype"):
        exchange.shuffle(objects, "key")
    with pytest.raises(KeyError, match="choose from"):
        exchange.shuffle(numbers, "missing")
    with pytest.raises(ValueError, match="choose inner"):
        exchange.merge(numbers, numbers, how="cross")
    with pytest.raises(ValueError, match="Dask's own merge"):
        exchange.merge(numbers, numbers, broadcast=True)
    with pytest.raises(TypeError, match="assign"):
        exchange.merge(numbers, numbers, left_on=numbers.key + 1, right_on="key")


def test_closing_frees_the_data_and_fails_later_use(pool, exchange):
    source = dd.from_pandas(sample(1000, 9, 9), 3)
    shuffled = exchange.shuffle(source, "key")
    assert exchange.nbytes > 16_000 and sealed_pages(pool) > 0
    exchange.close()
    eventually(lambda: sealed_pages(pool) == 0)
    with pytest.raises(keelring.ParcelGoneError):
        shuffled.compute()
    with pytest.raises(keelring.ClosedError):
        exchange.shuffle(source, "key")


def test_a_map_task_that_outlasts_its_exchange_leaks_nothing(cluster, pool):
    with Exchange(pool.pool_file, keep=600) as exchange:
        exchange.shuffle(dd.from_pandas(sample(9, 9, 10), 1), "key")
        job = tasks.Job(str(pool.pool_file), exchange._groups[0].name, 1.5)
        straggler = tasks.PartitionWriter(job, "stage", ["key"], 2)
    cluster.submit(straggler, sample(9, 9, 10)).result()
    eventually(lambda: sealed_pages(pool) == 0)


DRIVER = """
import os, signal, sys, dask.dataframe as dd, distributed, keelring.dask
distributed.Client(sys.argv[1])
frame = dd.from_dict({"key": range(1000)}, npartitions=4)
keelring.dask.Exchange(sys.argv[2], keep=0).shuffle(frame, "key")
os.kill(os.getpid(), signal.SIGKILL)
"""


def test_living_workers_do_not_keep_a_dead_drivers_data(cluster, pool):
    command = [sys.executable, "-c", DRIVER, cluster.scheduler.address, pool.pool_file]
    assert subprocess.run(command).returncode == -9
    assert sealed_pages(pool) > 0
    eventually(lambda: sealed_pages(pool) == 0)


def test_two_results_are_combined_by_their_index(either):
    left, right = sample(200, 20, 1), sample(200, 20, 2)
    one, other = (either.shuffle(dd.from_pandas(side, 4), "key") for side in (left, right))
    assert_same_rows(one.assign(other=other.key), left.assign(other=right.key))


def test_a_nan_of_arrow_meets_a_missing_key(either):
    keys = pd.arrays.ArrowExtensionArray(pa.array([np.nan, 1.0]))
    left, right = pd.DataFrame({"key": keys}), pd.DataFrame({"key": pd.array([None, 1], "Int64")})
    assert len(either.merge(left, right, on="key", npartitions=7)) == len(left.merge(right)) == 2


def test_a_string_with_a_zero_byte_is_placed_by_itself(monkeypatch):
    def factorize(values, **options):
        """What pandas does before version 3.1."""
        codes, _ = whole(np.array([it.split("\0")[0] for it in values], object), **options)
        return codes, values[np.unique(codes, return_index=True)[1]]

    def places(rows):
        return {key: at for at, block in partitioning.split(rows, ["key"], 7) for key in block.key}

    whole, rows = pd.factorize, pd.DataFrame({"key": [f"a\0{at}" for at in range(50)]})
    monkeypatch.setattr(pd, "factorize", factorize)
    assert places(rows) == places(rows[::-1])
