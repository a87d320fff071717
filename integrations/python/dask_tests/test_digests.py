"""Altered bytes count as lost and are never decoded, and an input's digest goes by its rows."""

import decimal
import tracemalloc
from typing import Any

import dask.array as da
import numpy as np
import odd_columns
import pandas as pd
import pyarrow as pa
import pytest
import rig
from distributed import Client
from rig import ALL, Gate, cluster, events, ids, mix, seeded

from keelring import LocalPool, LostError
from keelring.dask import digests
from keelring.dask.store import Store

COLUMNS = [
    pd.array([0, 2**62 + 1, 2**62, None], "Int64"),
    pd.array([True, False, True, None], "boolean"),
    [0.0, -0.0, 1.5, None],
    ["", "a\0b", "a\0c", None],
    [b"", b"\xff", b"\xfe", None],
    [[], [*range(2000)], [*range(999), 0, *range(1000, 2000)], None],
    [{"a": 1}, {"a": 2}, {"a": None}, None],
    [*map(decimal.Decimal, "012"), None],
    pd.Categorical(["b", "a", "c", None]),
    pd.to_datetime([0, 1, 2, None], utc=True),
    pd.to_timedelta([0, 1, 2, None]),
    pd.PeriodIndex(["2020", "2021", "2022", None], freq="Y"),
    pd.arrays.IntervalArray.from_tuples([(0, 1), (0, 2), (1, 2), None]),
]


@pytest.mark.parametrize("column", COLUMNS)
def test_a_digest_ignores_only_the_order_of_rows(column: Any) -> None:
    def digest(keys: list[int], picks: list[int]) -> bytes:
        rows = pd.DataFrame({"key": keys, "value": pd.Series(column).array.take(picks)})
        table = pa.Table.from_pandas(rows)
        return digests.of_rows(pa.concat_tables([table[:1], table[1:]]))

    assert digest([0, 1, 2, 3], [0, 1, 2, 3]) == digest([3, 1, 0, 2], [3, 1, 0, 2])
    picks = [0, 1], [1, 0], [0, 2], [3, 1], [3, 3], [1, 1]
    assert len({digest([0, 1], each) for each in picks}) == len(picks)


@pytest.mark.parametrize("leaf", odd_columns.LEAVES)
def test_a_digest_takes_every_layout_and_value(leaf: str) -> None:
    def digest(*slices: pa.Array) -> bytes:
        return digests.of_rows(pa.table({"odd": pa.chunked_array(slices)}))

    for name, column in odd_columns.nestings(odd_columns.LEAVES[leaf]).items():
        rows = [column[at : at + 1] for at in range(4)]
        assert len(set(map(digest, rows))) == 4, name
        assert digest(column) == digest(*reversed(rows)) == digest(column[1:], rows[0]), name


@pytest.mark.parametrize("kind", ["labels", "lists", "one list", "records"])
def test_a_digest_takes_little_memory(kind: str) -> None:
    numbers = pa.array(np.arange(1 << 20, dtype=np.float32))
    column = {
        "labels": pa.DictionaryArray.from_arrays(np.zeros(50_000, np.int8), ["x" * 2000]),
        "lists": pa.FixedSizeListArray.from_arrays(numbers, 256),
        "one list": pa.FixedSizeListArray.from_arrays(numbers, len(numbers)),
        "records": pa.StructArray.from_arrays([pa.array(["x" * 2000] * 20_000)], ["text"]),
    }[kind]
    tracemalloc.start()
    try:
        digests.of_rows(pa.table({kind: column}))
        assert tracemalloc.get_traced_memory()[1] < 20 << 20
    finally:
        tracemalloc.stop()


@pytest.mark.parametrize("as_map", [False, True])
def test_a_digest_takes_nested_times_that_python_cannot(as_map: bool) -> None:
    def digest(*seconds: int) -> bytes:
        times = pa.array([0, *seconds], pa.timestamp("s", "+01:00"))
        if as_map:
            column = pa.MapArray.from_arrays(range(len(times) + 1), ["end"] * len(times), times)
        else:
            column = pa.StructArray.from_arrays([times], ["end"])
        return digests.of_rows(pa.table({"valid": column})[1:])

    assert digest(2**40, 1) == digest(1, 2**40) != digest(2**40 + 1, 1)


def test_a_digest_takes_slices_of_a_map_whose_records_have_a_null_field() -> None:
    kind = pa.map_(pa.string(), pa.struct({"value": pa.int64(), "note": pa.null()}))
    rows = [[("key", {"value": value, "note": None})] for value in (0, 1, 2, 1)]
    table = pa.table({"tags": pa.array(rows, kind)})
    assert digests.of_rows(table[1:3]) == digests.of_rows(table[2:]) != digests.of_rows(table[:2])


def test_a_digest_takes_records_with_objects_that_only_cloudpickle_can() -> None:
    records = (np.array([(lambda at=at: at,)], [("call", object)]) for at in range(2))
    assert len(set(map(digests.of_array, records))) == 2


def test_a_digest_goes_by_the_values_of_categories() -> None:
    tables = (pa.table({"kind": pd.Categorical([*"aab"], [*order])}) for order in ("ab", "cba"))
    assert len(set(map(digests.of_rows, tables))) == 1


def alter(monkeypatch: pytest.MonkeyPatch, kind: type, old: bytes, new: bytes) -> None:
    """The pool seals other bytes than it was given, so its own checksums cannot tell."""

    def put_altered(self: Store, data: Any) -> Any:
        return put(self, bytes(data).replace(old, new, 1) if isinstance(data, kind) else data)

    put = Store._put_in_pool
    monkeypatch.setattr(Store, "_put_in_pool", put_altered)


def test_altered_rows_are_made_again(client: Client, monkeypatch: pytest.MonkeyPatch) -> None:
    alter(monkeypatch, bytes, b"right", b"wrong")
    job = client.compute(mix(seeded().assign(text="right")))
    assert (ids(job), set(job.result().text), events(client)) == (
        ALL,
        {"right"},
        ["pooled", "lost"],
    )


@pytest.mark.parametrize("part", ["pickles", "manifest"])
def test_altered_arrays_are_never_unpickled(
    client: Client, monkeypatch: pytest.MonkeyPatch, part: str
) -> None:
    if part == "pickles":
        alter(monkeypatch, bytes, b"numpy", b"dumpy")  # To unpickle this would fail the job.
    else:
        monkeypatch.setattr("keelring.dask.worker._INLINE_BYTES_MAX", 0)
        alter(monkeypatch, np.ndarray, bytes(8), b"\x7f" * 8)  # A block would pass for empty.
    values = np.arange(240 * 240).reshape(240, 240)
    job = client.compute(da.from_array(values, (20, 240)).rechunk((240, 20), method="p2p"))
    np.testing.assert_array_equal(job.result(rig.PATIENCE_S), values)
    assert events(client) == ["pooled", "lost"]


@pytest.mark.parametrize("changes", [False, True])
@pytest.mark.parametrize("kind", ["g", "G", np.dtype("i1, f8, 2g", align=True)], ids=str)
def test_padding_does_not_count_when_an_array_comes_again(
    pool: LocalPool, kind: Any, changes: bool
) -> None:
    def littered(chunk: np.ndarray) -> np.ndarray:
        noise = np.random.default_rng().bytes(chunk.size * np.dtype(kind).itemsize)
        out = np.frombuffer(bytearray(noise), kind).reshape(chunk.shape)
        for field in [out[name] for name in out.dtype.names or ()] or [out]:
            np.add(np.zeros_like(field), 1 + (changes and write.opened.is_set()), out=field)
        return out

    with cluster(pool.pool_file, n_workers=1, threads_per_worker=1) as client:
        write, meta = Gate(1), np.empty((0, 0), kind)
        source = da.zeros((60, 60), chunks=(10, 60)).map_blocks(littered, meta=meta)
        job = client.compute(source.rechunk((60, 10), method="p2p").map_blocks(write, meta=meta))
        with write.holding(2):
            rig.wipe(pool)
        if changes:
            assert isinstance(job.exception(rig.PATIENCE_S), LostError)
        else:
            np.testing.assert_array_equal(job.result(rig.PATIENCE_S), np.ones((60, 60), kind))
        assert "lost" in events(client)


@pytest.mark.parametrize("change", ["none", "a value", "the mask"])
def test_a_masked_array_goes_by_its_values_and_its_mask(pool: LocalPool, change: str) -> None:
    def masked(chunk: np.ndarray) -> np.ndarray:
        out = np.ma.masked_less(chunk, 100)
        if write.opened.is_set():
            assert out.fill_value  # Dask also looks at this, whenever it sends or spills a chunk.
            out[-1, -1] = {"none": out[-1, -1], "a value": -1, "the mask": np.ma.masked}[change]
        return out

    with cluster(pool.pool_file, n_workers=1, threads_per_worker=1) as client:
        values, write = np.arange(3600.0).reshape(60, 60), Gate(1)
        meta = np.ma.empty((0, 0))
        source = da.from_array(values, (10, 60)).map_blocks(masked, meta=meta)
        job = client.compute(source.rechunk((60, 10), method="p2p").map_blocks(write, meta=meta))
        with write.holding(2):
            rig.wipe(pool)
        if change == "none":
            found = job.result(rig.PATIENCE_S).filled(-1)
            np.testing.assert_array_equal(found, np.where(values < 100, -1, values))
        else:
            assert isinstance(job.exception(rig.PATIENCE_S), LostError)
        assert "lost" in events(client)


def test_what_a_mask_hides_does_not_count() -> None:
    def digest(*values: float) -> bytes:
        return digests.of_array(np.ma.array(values, mask=[False, True]))

    assert digest(1, 2) == digest(1, 3) != digest(4, 2)
