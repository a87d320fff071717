"""What Dask does with no plug-in, as the guide warns. Each wrong answer has its cure."""

import tempfile
from collections.abc import Iterator
from pathlib import Path

import dask
import dask.dataframe as dd
import numpy as np
import pandas as pd
import pytest
from distributed import Client
from rig import ALL, META, PARTS, Gate, cluster, drawn, ids, mix, remove, seeded, wipe

import keelring


@pytest.fixture(scope="module", params=["plain Dask", "with the pool"])
def client(request: pytest.FixtureRequest) -> Iterator[Client]:
    with keelring.LocalPool(2**25) as pool:
        with cluster(pool.pool_file if request.param == "with the pool" else None) as client:
            yield client


def test_a_future_beside_its_lazy_siblings_mixes_two_runs(client: Client) -> None:
    def deal(seed: int | None) -> list[pd.DataFrame]:
        lots = np.random.default_rng(seed).integers(4, size=len(ALL))
        return [pd.DataFrame({"id": np.flatnonzero(lots == at)}) for at in range(4)]

    def found(seed: int | None) -> list[int]:
        parts = list(dask.delayed(deal, nout=4)(seed))
        (first := client.compute(parts[0])).result()
        frame = dd.from_delayed([first, *parts[1:]], meta={"id": "int64"})
        return sorted(mix(frame, "id").compute().id)

    assert found(seed=None) != ALL
    assert found(seed=1) == ALL


def test_partitions_that_are_computed_apart_mix_two_runs(client: Client) -> None:
    def found(frame: dd.DataFrame) -> list[int]:
        halves = frame.partitions[:6], frame.partitions[6:]
        return sorted(pd.concat([half.compute() for half in halves]).id)

    assert found(mix(drawn())) != ALL
    assert found(mix(drawn()).persist()) == ALL


def test_a_join_of_unlike_dtypes_loses_rows(client: Client) -> None:
    seconds = pd.DataFrame({"key": pd.date_range("2020", periods=4000, unit="s")})
    left, right = dd.from_pandas(seconds, 4), dd.from_pandas(seconds.astype("M8[ns]"), 4)
    assert len(seconds.merge(right.compute(), on="key")) == 4000
    assert len(left.merge(right, on="key").compute()) < 2000
    assert len(left.astype("M8[ns]").merge(right, on="key").compute()) == 4000


def test_a_join_without_its_first_partition_is_refused(client: Client) -> None:
    joined = drawn().merge(drawn(), on="id")
    with pytest.raises((RuntimeError, ValueError), match="P2P|persist it first"):
        joined.partitions[1:].compute()
    joined = joined.persist()
    halves = joined.partitions[:1], joined.partitions[1:]
    assert sorted(pd.concat([half.compute() for half in halves]).id) == ALL


@pytest.mark.parametrize("lost", ["a worker of plain Dask", "a server of the pool"])
def test_a_loss_during_a_shuffle_runs_every_input_again(lost: str) -> None:
    def note(rows: pd.DataFrame) -> pd.DataFrame:
        with open(log, "a") as file:
            print(rows.id.iloc[0], file=file)
        return rows

    is_plain = lost == "a worker of plain Dask"
    with keelring.LocalPool(2**25) as pool, tempfile.TemporaryDirectory() as folder:
        log = Path(folder, "log")
        with cluster(None if is_plain else pool.pool_file, threads_per_worker=1) as client:
            inputs = seeded().map_partitions(note, meta=META)
            job = client.compute(mix(inputs).map_partitions(reading := Gate(0), meta=META))
            with reading.holding(1):
                first_runs = log.read_text().split()
                assert len(set(first_runs)) == len(first_runs) == PARTS
                if is_plain:
                    remove(client, reading.runs[0])
                else:
                    wipe(pool)
            assert ids(job) == ALL
        # That includes the inputs that ran on the other workers.
        assert sorted(log.read_text().split()) == sorted(2 * first_runs)
