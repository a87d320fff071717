"""Compares the plug-in with plain Dask, on worker processes that are killed as they work."""

import functools
import os
import random
import signal
from collections.abc import Callable, Iterator
from typing import Any

import dask
import dask.array as da
import dask.dataframe as dd
import distributed
import numpy as np
import pandas as pd
import pytest
import rig
from distributed import Client
from rig import ALL, META, PARTS, ROWS, cluster, events

import keelring

SEED = int(os.environ.get("SEED", 0))


def table(at: int, seed: int) -> pd.DataFrame:
    """A few keys are far busier than the rest."""
    rng = np.random.default_rng([SEED, seed, at])
    ids = np.arange(at * ROWS, (at + 1) * ROWS)
    columns = {
        "id": ids * 7919 % len(ALL),
        "key": rng.zipf(1.3, ROWS) % 1000,
        "count": pd.Series(rng.integers(9, size=ROWS), ids, "Int64").replace(0, pd.NA),
        "text": [f"é{'x' * size}" for size in rng.integers(40, size=ROWS)],
        "kind": pd.Categorical.from_codes(rng.integers(-1, 3, size=ROWS), ["c", "a", "b"]),
        "time": pd.to_datetime(rng.integers(10**9, size=ROWS), unit="s", utc=True),
    }
    return pd.DataFrame(columns, ids)


def frame(seed: int = 0) -> dd.DataFrame:
    return dd.from_map(table, range(PARTS), seed=seed)


# The rows of a group, or of equal keys, meet in the order of the inputs, so each result is exact.
OPERATIONS: dict[str, Callable[[], Any]] = {
    "shuffle": lambda: frame().shuffle("key", npartitions=17),
    "merge": lambda: frame().merge(frame(1), left_on="key", right_on="id", how="outer"),
    "set_index": lambda: frame().set_index("time"),
    "sort_values": lambda: frame().sort_values(["key", "id"]),
    "groupby": lambda: frame().groupby("key")[["count", "id"]].sum(split_out=4),
    "drop_duplicates": lambda: frame().drop_duplicates("key"),
    "rechunk": lambda: (
        da.random.default_rng(SEED).random((600, 600), chunks=(20, 600)).rechunk((600, 20))
    ),
}


class Killer(distributed.SchedulerPlugin):
    """Kills the worker that has just finished a task, so many tasks after the first of a kind."""

    name = "killer"

    def __init__(self, pids: dict[str, int], kind: str, tasks: int) -> None:
        self.pids, self.kind, self.left = pids, kind, tasks
        self.victim: str | None = None
        self.is_counting = False

    def transition(self, key: Any, start: str, finish: str, *_: Any, **details: Any) -> None:
        if finish == "memory" and not self.victim:
            self.is_counting |= self.kind in str(key)
            self.left -= self.is_counting
            if self.left < 0:
                self.victim = details["worker"]
                os.kill(self.pids[self.victim], signal.SIGKILL)


def compute(client: Client, work: Any) -> Any:
    """Dask would do without the shuffle if it knew that a sort ends in one partition."""
    if isinstance(work, dd.DataFrame):
        work = dask.delayed(pd.concat)(work.to_delayed())
    return client.compute(work).result(rig.PATIENCE_S)


def compute_with_a_kill(client: Client, work: Any, kind: str, tasks: int) -> Any:
    client.wait_for_workers(3, rig.PATIENCE_S)
    scheduler = client.cluster.scheduler
    rig.eventually(lambda: not scheduler.tasks)
    scheduler.add_plugin(killer := Killer(client.run(os.getpid), kind, tasks))
    try:
        result = compute(client, work)
    finally:
        scheduler.remove_plugin(killer.name)
    assert killer.victim
    rig.eventually(lambda: killer.victim not in scheduler.workers)
    return result


@pytest.fixture(scope="module")
def expected() -> dict[str, Any]:
    with cluster(None) as client:
        return {name: compute(client, make()) for name, make in OPERATIONS.items()}


@pytest.fixture(scope="module")
def client(expected: dict[str, Any]) -> Iterator[Client]:
    with (
        keelring.LocalPool(2**26, servers=2) as pool,
        cluster(pool.pool_file, processes=True, threads_per_worker=2) as client,
    ):
        yield client
        rig.eventually(lambda: rig.sealed(pool) == 0)


@pytest.mark.parametrize("name", OPERATIONS)
def test_the_rows_are_exactly_dasks(client: Client, expected: dict[str, Any], name: str) -> None:
    same_rows = functools.partial(pd.testing.assert_frame_equal, check_exact=True)
    check = np.testing.assert_array_equal if name == "rechunk" else same_rows
    before, rng = len(events(client)), random.Random(f"{SEED} {name}")
    check(compute(client, OPERATIONS[name]()), expected[name])
    assert set(events(client)[before:]) == {"pooled"}
    for kind, tasks in ("transfer", rng.randrange(PARTS)), ("barrier", rng.randrange(3)):
        check(compute_with_a_kill(client, OPERATIONS[name](), kind, tasks), expected[name])


@pytest.mark.parametrize("round", range(int(os.environ.get("ROUNDS", 4))))
def test_a_join_with_its_own_random_source_loses_no_row(client: Client, round: int) -> None:
    source = dd.from_map(rig.draw, range(PARTS), meta=META)
    joined = source.merge(source.map_partitions(lambda rows: rows[["lot"]]), on="lot")
    tasks = random.Random(f"{SEED} {round}").randrange(2 * PARTS)
    assert sorted(compute_with_a_kill(client, joined, "transfer", tasks).id) == ALL
