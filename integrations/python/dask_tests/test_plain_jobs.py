"""A job that runs on plain Dask must run with the plug-in, and give the same result."""

from collections.abc import Callable
from typing import Any

import dask
import dask.dataframe as dd
import numpy as np
import odd_columns
import pandas as pd
import pyarrow as pa
import pytest
import rig
from distributed import Client
from rig import cluster, events

from keelring import LocalPool
from keelring.dask.store import Store


def outputs(client: Client, parts: list[pd.DataFrame], count: int) -> list[pd.DataFrame]:
    source = dd.from_map(lambda at: parts[at], range(len(parts)), meta=parts[0].iloc[:0])
    rows = source.shuffle("id", npartitions=count, shuffle_method="p2p", force=True)
    return client.compute(dask.delayed(list)(rows.to_delayed())).result(rig.PATIENCE_S)


def on_both(pool: LocalPool, job: Callable[[Client], Any]) -> tuple[Any, Any]:
    settings = {"dataframe.convert-string": False}
    with cluster(None, settings, n_workers=1) as client:
        right = job(client)
    with cluster(pool.pool_file, settings, n_workers=1) as client:
        found = job(client)
        assert set(events(client)) == {"pooled"}
    return found, right


LEAVES = odd_columns.LEAVES
COLUMNS = {
    "broken text": pd.arrays.ArrowStringArray(LEAVES["broken text"].cast(pa.large_string())),
    "records": [{"a": [{"b": None}]}, {"a": []}, {"a": None}, None],
} | {
    name: pd.arrays.ArrowExtensionArray(LEAVES[name])
    for name in ("far times", "unknown zone", "far dates", "decimals", "halves")
}


@pytest.mark.parametrize("name", COLUMNS)
def test_values_that_python_cannot_hold_are_shuffled(pool: LocalPool, name: str) -> None:
    rows = pd.DataFrame({"id": range(4), "odd": COLUMNS[name]})
    found, right = on_both(pool, lambda client: outputs(client, [rows, rows[:3]], 3))
    assert sum(map(len, right)) == 7
    # A failed comparison could not print these values.
    are_same = [*map(pa.Table.from_pandas, found)] == [*map(pa.Table.from_pandas, right)]
    assert are_same


@pytest.mark.parametrize("are_shared", [True, False])
def test_labels_are_stored_once_for_all_outputs(pool: LocalPool, are_shared: bool) -> None:
    def part(number: int) -> pd.DataFrame:
        first = 0 if are_shared else number // 2 * 7
        labels = [f"https://shop.example/{n:080}" for n in range(first, first + 2000)]
        ids = np.arange(1000) + 1000 * number
        return pd.DataFrame({"id": ids, "page": pd.Categorical.from_codes(ids % 1999, labels)})

    def job(client: Client) -> list[pd.DataFrame]:
        return outputs(client, [*map(part, range(3))], 100)

    def put(self: Any, data: bytes) -> Any:
        sizes.append(len(data))
        return real_put(self, data)

    real_put, sizes = Store.put, []
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(Store, "put", put)
        found, right = on_both(pool, job)
    for one, other in zip(found, right, strict=True):
        # Plain Dask joins unlike lists of labels in the order of their arrival.
        pd.testing.assert_frame_equal(one, other, check_categorical=are_shared)
        assert set(one.page.cat.categories) == set(other.page.cat.categories)
    # An input's labels take 210 KB.
    assert len(sizes) == 3 and max(sizes) < 300_000
