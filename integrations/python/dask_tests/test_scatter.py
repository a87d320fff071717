"""The plug-in keeps scattered inputs for a restart. That must never give a job another's rows."""

import asyncio

import dask
import dask.array as da
import dask.dataframe as dd
import distributed
import numpy as np
import pandas as pd
import pytest
import rig
from dask.delayed import Delayed
from distributed import Client, Future
from rig import META, PARTS, Gate, cluster, eventually, mix

from keelring import LocalPool

NAMES = [f"part-{at}" for at in range(PARTS)]


def batch(client: Client, gate: Gate) -> Future:
    """Starts a shuffle of scattered inputs, and releases them."""
    scheduler = client.cluster.scheduler
    frames = {name: rig.draw(at).assign(lot=0.0) for at, name in enumerate(NAMES)}
    parts = client.scatter(frames)
    frame = dd.from_delayed([*parts.values()], meta=META)
    job = client.compute(mix(frame.map_partitions(gate, meta=META), "id"))
    eventually(lambda: job.key in scheduler.tasks)
    release(client, *parts.values())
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
    parts = client.scatter([rig.draw(at) for at in range(PARTS)])
    table = dd.from_delayed(parts, meta=META).map_partitions(Gate(), meta=META).persist()
    distributed.wait(table)
    if is_scatter_released == "before":
        release(client, *parts)
    job = client.compute(mix(table.map_partitions(gate := Gate(8), meta=META), "id"))
    with gate.holding():
        release(client, *parts, *client.futures_of(table))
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
        eventually(first.done)
        assert first.cancelled()
    else:
        assert (rig.ids(first), set(first.result().lot)) == (rig.ALL, {0})


@pytest.mark.parametrize("way", ["through the scheduler", "direct", "from a task"])
def test_a_scatter_replaces_a_kept_value_on_its_own_worker(pool: LocalPool, way: str) -> None:
    def scatter(client: Client, keys: list[str]) -> set[float]:
        rows = dict.fromkeys(keys, pd.DataFrame({"id": [0], "lot": 1.0}))
        new = client.scatter(rows, direct=way == "direct")
        return set(pd.concat(client.gather([*new.values()])).lot)

    with cluster(pool.pool_file, n_workers=1, threads_per_worker=2 * PARTS) as client:
        first = batch(client, gate := Gate(8))
        with gate.holding():
            spent = await_spent(client, "part-")
            if way == "from a task":
                task = client.submit(lambda: scatter(distributed.get_client(), spent))
                assert task.result(rig.PATIENCE_S) == {1}
            else:
                assert scatter(client, spent) == {1}
        assert (rig.ids(first), set(first.result().lot)) == (rig.ALL, {0})


def await_spent(client: Client, name: str) -> list[str]:
    """The keys of the inputs that only the plug-in keeps, once eight have been shuffled."""
    eventually(lambda: len(rig.results(client, "transfer")) == 8)
    spent = [task.key for task in rig.results(client, name) if not task.waiters]
    assert len(spent) >= 8
    return spent


def test_a_tasks_scatter_leaves_a_value_in_use_as_dask_does(pool: LocalPool) -> None:
    def scatter() -> None:
        distributed.get_client().scatter({"x": 2})

    for pool_file in None, pool.pool_file:
        with cluster(pool_file, n_workers=1) as client:
            held = client.scatter({"x": 1})["x"]
            client.submit(scatter).result(rig.PATIENCE_S)
            assert held.result(rig.PATIENCE_S) == 1


def test_no_earlier_task_takes_a_new_scatter_for_its_input(client: Client) -> None:
    first = batch(client, gate := Gate(8))
    tasks = client.cluster.scheduler.tasks
    with gate.holding():
        spent = await_spent(client, "part-")
        assert all(tasks[key].dependents for key in spent)
        new = client.scatter(dict.fromkeys(spent, 7))
        assert not any(tasks[key].dependents for key in spent)
    assert (rig.ids(first), client.gather(new)) == (rig.ALL, dict.fromkeys(spent, 7))


def test_a_scatter_leaves_a_value_in_use_as_dask_does(pool: LocalPool) -> None:
    for pool_file in None, pool.pool_file:
        with cluster(pool_file, n_workers=1) as client:
            futures = [client.scatter({"x": value})["x"] for value in (1, 2)]
            assert client.gather(futures) == [1, 1]


def test_a_scatter_that_meets_the_end_of_a_shuffle_keeps_its_value(pool: LocalPool) -> None:
    with cluster(pool.pool_file, n_workers=1) as client:
        first = batch(client, gate := Gate(8))
        (worker,) = client.cluster.scheduler.workers
        with gate.holding():
            key, *_ = await_spent(client, "part-")
            client.sync(client.rpc(worker).update_data, data={key: 7})
        assert rig.ids(first) == rig.ALL
        eventually(lambda: len(rig.results(client, "part-")) <= 1)
        assert [task.key for task in rig.results(client, "part-")] == [key]
        client.sync(client.scheduler.update_data, who_has={key: [worker]}, nbytes={}, client="it")
        assert client.sync(client.scheduler.gather, keys=[key])["data"] == {key: 7}


def release(client: Client, *futures: Future) -> None:
    """Unlike `Future.release`, this has taken effect when it returns."""
    client.run_on_scheduler(
        lambda keys, who, dask_scheduler: dask_scheduler.client_releases_keys(keys, who),
        [future.key for future in futures],
        client.id,
    )


@pytest.mark.parametrize("is_persisted", [False, True])
def test_a_new_graph_is_not_built_on_a_kept_input(client: Client, is_persisted: bool) -> None:
    def tiles(lot: float) -> tuple[list[Future], list[Delayed]]:
        parts = client.scatter([rig.draw(at).assign(lot=lot) for at in range(PARTS)])
        copy = dask.delayed(pd.DataFrame.copy)
        return parts, [copy(part, dask_key_name=f"tile-{at}") for at, part in enumerate(parts)]

    held, named = tiles(0.0)
    if is_persisted:
        distributed.wait(named := client.persist(named))
        release(client, *held)
        held = client.futures_of(named)
    gate = Gate(8)
    # Two tasks take each tile, so Dask cannot fuse its name away.
    both = [dask.delayed(lambda rows, _: gate(rows))(it, dask.delayed(len)(it)) for it in named]
    first = client.compute(mix(dd.from_delayed(both, meta=META), "id"))
    with gate.holding():
        release(client, *held)
        eventually(lambda: len(rig.results(client, "transfer")) == 8)
        tasks = client.cluster.scheduler.tasks
        _, named = tiles(1.0)
        spent = [it for it in named if it.key not in tasks or not tasks[it.key].waiters]
        # Even in plain Dask, a worker that remembers a task hangs if that task gets other inputs.
        used = set(client.nthreads())
        client.cluster.scale(len(used) + 1)
        client.wait_for_workers(len(used) + 1)
        fresh = set(client.nthreads()) - used
        second = client.compute(dask.delayed(pd.concat)(spent), workers=[*fresh])
        assert len(spent) >= 8 and set(second.result(rig.PATIENCE_S).lot) == {1}
    assert (rig.ids(first), set(first.result().lot)) == (rig.ALL, {0})


def test_a_query_may_repeat_a_finished_shuffle_whose_inputs_are_gone(client: Client) -> None:
    def query(factor: int) -> da.Array:
        parts = client.scatter(np.split(whole, 4), hash=False)
        tiles = [da.from_delayed(it, (15, 60), int, name=f"tile-{n}") for n, it in enumerate(parts)]
        result = (da.concatenate(tiles).rechunk((60, 15), method="p2p") * factor).persist()
        distributed.wait(result, rig.PATIENCE_S)
        release(client, *parts)
        eventually(lambda: not rig.results(client, "ndarray"))
        return result

    whole = np.arange(60 * 60).reshape(60, 60)
    results = {factor: query(factor) for factor in (2, 3)}
    for factor, result in results.items():
        np.testing.assert_array_equal(result.compute(), factor * whole)


def test_a_broadcast_never_takes_a_kept_value_for_its_copy(
    client: Client, monkeypatch: pytest.MonkeyPatch
) -> None:
    def remove_once_asked(worker: str, keys: list[str], stimulus_id: str) -> None:
        """The order reaches the worker only after the request to fetch the new value."""

        async def late(who_has: dict) -> object:
            fetching = asyncio.ensure_future(gather(who_has=who_has))
            await asyncio.sleep(0)
            holder.stream_handlers["remove-replicas"](keys=keys, stimulus_id=stimulus_id)
            await asyncio.sleep(0.3)  # The news of the removal also overtakes the reply.
            return await fetching

        scheduler.remove_replica(scheduler.tasks[key], scheduler.workers[worker])
        (holder,) = (each for each in client.cluster.workers.values() if each.address == worker)
        gather, holder.handlers["gather"] = holder.handlers["gather"], late

    scheduler, first = client.cluster.scheduler, batch(client, gate := Gate(8))
    client.amm.stop()
    with gate.holding():
        key, *_ = await_spent(client, "part-")
        others = set(scheduler.workers) - {at.address for at in scheduler.tasks[key].who_has}
        other = min(others or scheduler.workers)
        with monkeypatch.context() as patches:
            patches.setattr(scheduler, "request_remove_replicas", remove_once_asked)
            new = client.scatter({key: 7}, workers=[other])
        client.replicate([new[key]])
        assert [each.data.get(key) for each in client.cluster.workers.values()] == [7] * 3
    assert rig.ids(first) == rig.ALL


def test_an_input_that_is_persisted_late_stays_for_a_restart(
    client: Client, pool: LocalPool
) -> None:
    parts = client.scatter([rig.draw(at) for at in range(PARTS)])
    table = dd.from_delayed(parts, meta=META).map_partitions(slow := Gate(0), meta=META).persist()
    job = client.compute(mix(table.map_partitions(gate := Gate(8), meta=META), "id"))
    with slow.holding():
        eventually(lambda: job.key in client.cluster.scheduler.tasks)
        release(client, *parts)
    with gate.holding():
        eventually(lambda: not rig.results(client, "DataFrame-"))
        release(client, *client.futures_of(table))
        rig.await_copies(client, "transfer", 8)
        rig.wipe(pool)
    assert rig.ids(job) == rig.ALL and "lost" in rig.events(client)
