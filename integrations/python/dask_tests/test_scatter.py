"""The plug-in keeps scattered inputs for a restart. That must never give a job another's rows."""

import dask.dataframe as dd
import distributed
import pandas as pd
import pytest
import rig
from distributed import Client, Future
from rig import META, PARTS, Gate, cluster, eventually, mix

from keelring import LocalPool, LostError

NAMES = [f"part-{at}" for at in range(PARTS)]


def batch(client: Client, gate: Gate) -> Future:
    """Starts a shuffle of scattered inputs, and releases them."""
    scheduler = client.cluster.scheduler
    frames = {name: rig.draw(at).assign(lot=0.0) for at, name in enumerate(NAMES)}
    parts = client.scatter(frames)
    frame = dd.from_delayed([*parts.values()], meta=META)
    job = client.compute(mix(frame.map_partitions(gate, meta=META), "id"))
    eventually(lambda: job.key in scheduler.tasks)
    client.run_on_scheduler(
        lambda keys, who, dask_scheduler: dask_scheduler.client_releases_keys(keys, who),
        NAMES,
        client.id,
    )
    return job


def test_scattered_inputs_go_as_soon_as_their_shuffle_ends(
    pool: LocalPool, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("keelring.dask.scheduler._TIDY_PERIOD_MS", 10**7)
    with cluster(pool.pool_file) as client:
        distributed.wait(job := batch(client, Gate()))
        assert (rig.ids(job), rig.results(client, "part-")) == (rig.ALL, [])


@pytest.mark.parametrize("is_scatter_released", ["before", "after"])
def test_a_persisted_result_of_scattered_inputs_stays_for_a_restart(
    client: Client, pool: LocalPool, is_scatter_released: str
) -> None:
    def release(*futures: Future) -> None:
        keys = [future.key for future in futures]
        client.run_on_scheduler(
            lambda keys, who, dask_scheduler: dask_scheduler.client_releases_keys(keys, who),
            keys,
            client.id,
        )

    parts = client.scatter([rig.draw(at) for at in range(PARTS)])
    table = dd.from_delayed(parts, meta=META).map_partitions(Gate(), meta=META).persist()
    distributed.wait(table)
    if is_scatter_released == "before":
        release(*parts)
    job = client.compute(mix(table.map_partitions(gate := Gate(8), meta=META), "id"))
    with gate.holding():
        release(*parts, *client.futures_of(table))
        rig.await_copies(client, "transfer", 8)
        rig.wipe(pool)
    assert rig.ids(job) == rig.ALL and "lost" in rig.events(client)
    scheduler = client.cluster.scheduler
    kept = [scheduler.tasks.get(future.key) for future in client.futures_of(table)]
    eventually(lambda: not any(task and task.state == "memory" for task in kept))


@pytest.mark.parametrize("direct", [False, True])
@pytest.mark.parametrize("is_lost", [False, True])
def test_a_scatter_replaces_a_value_that_only_a_shuffle_keeps(
    client: Client, pool: LocalPool, direct: bool, is_lost: bool
) -> None:
    first = batch(client, gate := Gate(8))
    with gate.holding():
        rig.await_copies(client, "transfer", 8)
        spent = [task for task in rig.results(client, "part-") if not task.waiters]
        assert len(spent) >= 8
        new = []
        for task in spent:
            others = set(client.cluster.scheduler.workers) - {at.address for at in task.who_has}
            rows = {task.key: pd.DataFrame({"id": [0], "lot": 1.0})}
            new += client.scatter(rows, workers=[min(others)], direct=direct).values()
        for worker in client.cluster.scheduler.workers:
            seen = client.submit(pd.concat, new, workers=[worker], pure=False)
            assert set(seen.result(rig.PATIENCE_S).lot) == {1}
        if is_lost:
            rig.wipe(pool)
    if is_lost:
        assert isinstance(first.exception(rig.PATIENCE_S).__cause__, LostError)
    else:
        assert (rig.ids(first), set(first.result().lot)) == (rig.ALL, {0})
