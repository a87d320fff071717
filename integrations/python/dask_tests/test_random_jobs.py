"""Random jobs under random faults. Each gives every row once, or else fails with `LostError`.

A job splits, shuffles and joins a table by a column that is drawn at random, so any mix of two
runs loses or repeats ids. `SEEDS=100-400` chooses other jobs, and also lets a second query share
their shuffles. That is left out otherwise, for the reason in journal/dask-random-jobs.md.
"""

import os
import random
import time
from collections.abc import Callable

import dask.dataframe as dd
import numpy as np
import pandas as pd
import pytest
import rig
from distributed import Client, Future
from rig import META, ROWS, Gate, cluster, eventually, mix

from keelring import LocalPool, LostError, PoolFullError
from keelring.dask.groups import Groups
from keelring.dask.store import Store

if CHOSEN := os.environ.get("SEEDS"):
    FIRST, LAST = map(int, CHOSEN.split("-"))
# The jobs 20 and 118 lose a server after a shuffle that ran without the pool.
SEEDS = range(FIRST, LAST + 1) if CHOSEN else [*range(10, 25), 118]
PARTS = 4
# The cluster counts as stalled after so long without a transition. This only aims the faults.
QUIET_S = 0.25


def redraw(rows: pd.DataFrame, is_seeded: bool, salt: float) -> pd.DataFrame:
    fixed = np.sin(rows.id + salt) ** 2
    return rows.assign(lot=fixed if is_seeded else np.random.default_rng().random(len(rows)))


def half(rows: pd.DataFrame, is_high: bool) -> pd.DataFrame:
    return rows[(rows.lot >= 0.5) == is_high]


class Job:
    """A random graph, with gates that each hold one partition back until the test opens them."""

    def __init__(self, chance: random.Random, is_seeded: bool) -> None:
        self._chance, self._is_seeded = chance, is_seeded
        self.gates: list[Gate] = []
        self.shuffles: list[dd.DataFrame] = []
        source = self._redraw(dd.from_map(rig.draw, range(PARTS), meta=META))
        self.result = self._chance.choice([self._split, self._split, self._grow])(source, 3)

    def _grow(self, frame: dd.DataFrame, depth: int) -> dd.DataFrame:
        if not depth:
            return frame
        steps = [self._shuffle] * 3 + [self._hold, self._join, self._redraw]
        if depth > 1 and self._chance.random() < 0.15:
            return self._split(frame, depth - 1)
        return self._grow(self._chance.choice(steps)(frame), depth - 1)

    def _split(self, frame: dd.DataFrame, depth: int) -> dd.DataFrame:
        halves = (frame.map_partitions(half, high, meta=META) for high in (False, True))
        return dd.concat([self._grow(it, self._chance.randint(0, depth)) for it in halves])

    def _shuffle(self, frame: dd.DataFrame) -> dd.DataFrame:
        frame = self._hold(frame) if self._chance.random() < 0.6 else frame
        # The last step keeps Dask from dropping one of two shuffles in a row.
        self.shuffles.append(mix(frame, self._chance.choice(["id", "lot"])))
        return self.shuffles[-1].map_partitions(Gate(), meta=META)

    def _join(self, frame: dd.DataFrame) -> dd.DataFrame:
        other = self._hold(frame).map_partitions(lambda rows: rows[["lot"]], meta={"lot": float})
        self.shuffles.append(frame.merge(other, on="lot", broadcast=False))
        return self.shuffles[-1].map_partitions(Gate(), meta=META)

    def _hold(self, frame: dd.DataFrame) -> dd.DataFrame:
        self.gates.append(Gate(frame.npartitions - 1))
        return frame.map_partitions(self.gates[-1], meta=META)

    def _redraw(self, frame: dd.DataFrame) -> dd.DataFrame:
        return frame.map_partitions(redraw, self._is_seeded, self._chance.random(), meta=META)


def weaken(chance: random.Random, patches: pytest.MonkeyPatch) -> None:
    """Makes the pool absent for some shuffles, and full for a few inputs."""

    async def open_some(groups: Groups) -> object:
        return "the pool does not answer" if chance.random() < absent else await open_group(groups)

    def put_some(store: Store, data: bytes) -> object:
        if chance.random() < full:
            raise PoolFullError("the pool is full")
        return put(store, data)

    open_group, put = Groups.open, Store._put_in_pool
    absent, full = chance.choice([0, 0.3, 0.5]), chance.choice([0, 0, 0.1])
    patches.setattr(Groups, "open", open_some)
    patches.setattr(Store, "_put_in_pool", put_some)


def await_stall(client: Client) -> None:
    scheduler, seen = client.cluster.scheduler, -1
    while seen != (seen := scheduler.transition_counter):
        time.sleep(QUIET_S)


@pytest.mark.parametrize("seed", SEEDS)
def test_a_random_job_loses_and_repeats_no_row(
    pool: LocalPool, monkeypatch: pytest.MonkeyPatch, seed: int
) -> None:
    def kill() -> None:
        rig.remove(client, chance.choice(sorted(client.cluster.scheduler.workers)))

    def share() -> None:
        shuffle = chance.choice(job.shuffles)
        if CHOSEN:
            others.append(client.compute(shuffle))

    chance = random.Random(seed)
    is_seeded = chance.random() < 0.3
    while not (job := Job(chance, is_seeded)).shuffles or not job.gates:
        pass
    weaken(random.Random(chance.random()), monkeypatch)
    # After a worker's death, Dask itself can mix two runs of a source that has no seed.
    faults: list[Callable[[], None]] = [lambda: rig.wipe(pool), *[kill] * is_seeded]
    struck = chance.choices(job.gates, k=chance.randint(1, 2))
    others: list[Future] = []
    settings = {"keelring.linger": chance.choice(["100ms", "5m"])}
    with cluster(pool.pool_file, settings, threads_per_worker=8 * PARTS) as client:
        parts = client.futures_of(job.result.persist())
        try:
            for gate in chance.sample(job.gates, len(job.gates)):
                eventually(lambda: parts[0].key in client.cluster.scheduler.tasks)
                await_stall(client)
                if chance.random() < 0.2:
                    share()
                    await_stall(client)
                for _ in range(struck.count(gate)):
                    chance.choice(faults)()
                gate.opened.set()
        finally:
            for gate in job.gates:
                gate.opened.set()
        errors = [it for each in parts + others if (it := each.exception(rig.PATIENCE_S))]
        print("seeded" if is_seeded else "unseeded", rig.events(client), errors)
        assert all(isinstance(error, LostError) and not is_seeded for error in errors)
        ids = [at for each in parts if each.status == "finished" for at in each.result().id]
        assert len(ids) == len(set(ids))
        assert len(ids) == PARTS * ROWS or any(each.status == "error" for each in parts)
