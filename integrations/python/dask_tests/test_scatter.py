"""The plug-in keeps scattered inputs for a restart. That must never give a job another's rows."""

import os
import uuid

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
from distributed.protocol import to_serialize
from rig import META, PARTS, Gate, cluster, eventually, mix

from keelring import LocalPool

NAMES = [f"part-{at}" for at in range(PARTS)]
KEPT = "keelring-kept-"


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


def test_scattered_names_are_free_when_their_shuffle_ends(
    pool: LocalPool, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("keelring.dask.scheduler._TIDY_PERIOD_MS", 10**7)
    with cluster(pool.pool_file) as client:
        distributed.wait(job := batch(client, Gate()))
        assert rig.ids(job) == rig.ALL
        # The names need no round of tidying, on the scheduler or on a worker.
        assert client.cluster.scheduler.tasks.keys().isdisjoint(NAMES)
        eventually(lambda: not held_by_workers(client, "part-"))


def test_scattered_inputs_go_when_their_shuffle_ends(client: Client) -> None:
    job = batch(client, gate := Gate(8))
    with gate.holding():
        await_spent(client)
        assert len(held_by_workers(client, KEPT)) == PARTS
    assert rig.ids(job) == rig.ALL
    await_only(client, job)


def await_only(client: Client, job: Future) -> None:
    """Waits until no input is left under any name, although the program still holds the job."""

    def held() -> set:
        keys = {task.key for task in rig.results(client, "")} | held_by_workers(client, "")
        return {key for key in keys if "shuffle-barrier" not in key}  # A shuffle may linger.

    eventually(lambda: held() == {job.key})


@pytest.mark.parametrize("is_spilled", [False, True])
def test_a_rename_neither_reads_nor_writes_the_disk(pool: LocalPool, is_spilled: bool) -> None:
    def spill(dask_worker: distributed.Worker) -> None:
        while is_spilled and dask_worker.data.fast:
            dask_worker.data.evict()
        # There is no room for a second copy of an input.
        dask_worker.data.n = dask_worker.data.fast.total_weight + 5000

    def uses() -> list[float]:
        return [data.cumulative_metrics[f"disk-{it}", "count"] for it in ("read", "write")]

    settings = {"distributed.worker.validate": True}
    with cluster(pool.pool_file, settings, n_workers=1, memory_limit="1TB") as client:
        (worker,) = client.cluster.workers.values()
        data, parts = worker.data, client.scatter([rig.draw(at) for at in range(PARTS)])
        job = client.compute(rig.mix_after(dd.from_delayed(parts, meta=META), late := Gate(0)))
        with late.holding(1):
            eventually(lambda: len(rig.results(client, "transfer")) == PARTS)
            eventually(lambda: worker.state.executing_count == 1)
            client.run(spill)
            before, size = uses(), worker.state.tasks[parts[0].key].nbytes
            release(client, *parts)
            eventually(lambda: not held_by_workers(client, "DataFrame-"))
            client.run(lambda dask_worker: dask_worker.validate_state())
            kept = held_by_workers(client, KEPT)
            sizes = [worker.state.tasks[key].nbytes for key in kept]
            assert sizes == pytest.approx([size] * PARTS, rel=0.1)
            assert {key in data.disk for key in kept} == {is_spilled} and uses() == before
            data.n = 10**9
            rig.wipe(pool)
        assert rig.ids(job) == rig.ALL and "lost" in rig.events(client)
        await_only(client, job)
        assert data.spilled_total == (0, 0) and not os.listdir(data.slow.data.d.directory)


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
    await_only(client, job)


@pytest.mark.parametrize("direct", [False, True])
@pytest.mark.parametrize("is_lost", [False, True])
def test_a_scatter_replaces_a_value_that_only_a_shuffle_keeps(
    client: Client, pool: LocalPool, direct: bool, is_lost: bool
) -> None:
    first = batch(client, gate := Gate(8))
    with gate.holding():
        rig.await_copies(client, "transfer", 8)
        new = []
        for key in await_spent(client):
            rows = {key: pd.DataFrame({"id": [0], "lot": 1.0})}
            other = min(client.cluster.scheduler.workers)
            new += client.scatter(rows, workers=[other], direct=direct).values()
        for worker in client.cluster.scheduler.workers:
            seen = client.submit(pd.concat, new, workers=[worker], pure=False)
            assert set(seen.result(rig.PATIENCE_S).lot) == {1}
        if is_lost:
            rig.wipe(pool)
    assert (rig.ids(first), set(first.result().lot)) == (rig.ALL, {0})
    assert ("lost" in rig.events(client)) == is_lost


@pytest.mark.parametrize("way", ["through the scheduler", "direct", "from a task"])
def test_a_scatter_replaces_a_kept_value_on_its_own_worker(pool: LocalPool, way: str) -> None:
    def scatter(client: Client, keys: list[str]) -> set[float]:
        rows = dict.fromkeys(keys, pd.DataFrame({"id": [0], "lot": 1.0}))
        new = client.scatter(rows, direct=way == "direct")
        return set(pd.concat(client.gather([*new.values()])).lot)

    with cluster(pool.pool_file, n_workers=1, threads_per_worker=2 * PARTS) as client:
        first = batch(client, gate := Gate(8))
        with gate.holding():
            spent = await_spent(client)
            if way == "from a task":
                task = client.submit(lambda: scatter(distributed.get_client(), spent))
                assert task.result(rig.PATIENCE_S) == {1}
            else:
                assert scatter(client, spent) == {1}
        assert (rig.ids(first), set(first.result().lot)) == (rig.ALL, {0})


def held_by_workers(client: Client, name: str) -> set[str]:
    workers = client.cluster.workers.values()
    return {key for worker in workers for key in list(worker.data) if str(key).startswith(name)}


def await_spent(client: Client) -> list[str]:
    """The names of the inputs, once Dask has freed them and the plug-in keeps their values."""
    eventually(lambda: len(rig.results(client, KEPT)) == PARTS)
    assert client.cluster.scheduler.tasks.keys().isdisjoint(NAMES)
    eventually(lambda: not held_by_workers(client, "part-"))
    # As in plain Dask, a scatter must not overtake a worker's report that it has freed a value.
    for worker in client.cluster.workers.values():
        worker.loop.add_callback(worker.log_event, topic := uuid.uuid4().hex, "freed")
        eventually(lambda topic=topic: client.get_events(topic))
    return NAMES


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
        spent = await_spent(client)
        new = client.scatter(dict.fromkeys(spent, 7))
        assert not any(tasks[key].dependents for key in spent)
    assert (rig.ids(first), client.gather(new)) == (rig.ALL, dict.fromkeys(spent, 7))


def test_a_scatter_leaves_a_value_in_use_as_dask_does(pool: LocalPool) -> None:
    for pool_file in None, pool.pool_file:
        with cluster(pool_file, n_workers=1) as client:
            futures = [client.scatter({"x": value})["x"] for value in (1, 2)]
            assert client.gather(futures) == [1, 1]


@pytest.mark.parametrize("is_lost", [False, True])
def test_a_slow_scatter_and_an_earlier_shuffle_keep_their_own_values(
    client: Client, pool: LocalPool, is_lost: bool
) -> None:
    """The first job ends or restarts while only the workers know of the new values."""
    first, workers = batch(client, gate := Gate(8)), [*client.nthreads()]
    with gate.holding():
        rig.await_copies(client, "transfer", 8)
        new = dict.fromkeys(await_spent(client), pd.DataFrame({"id": [0], "lot": 1.0}))
        for worker in workers:
            client.sync(client.rpc(worker).update_data, data=to_serialize(new))
        client.amm.run_once()
        if is_lost:
            rig.wipe(pool)
    assert (rig.ids(first), set(first.result().lot)) == (rig.ALL, {0})
    eventually(lambda: not held_by_workers(client, KEPT))
    for worker in client.cluster.workers.values():
        assert [set(worker.data[key].lot) for key in new] == [{1}] * len(new)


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


def test_a_broadcast_never_takes_a_kept_value_for_its_copy(client: Client) -> None:
    first = batch(client, gate := Gate(8))
    client.amm.stop()
    with gate.holding():
        new = client.scatter(dict.fromkeys(await_spent(client), 7), broadcast=True)
        for worker in client.cluster.workers.values():
            assert [worker.data.get(key) for key in new] == [7] * len(new)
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
        distributed.wait(table, rig.PATIENCE_S)
        eventually(lambda: not rig.results(client, "DataFrame-") + rig.results(client, KEPT))
        release(client, *client.futures_of(table))
        rig.await_copies(client, "transfer", 8)
        rig.wipe(pool)
    assert rig.ids(job) == rig.ALL and "lost" in rig.events(client)


def test_the_input_of_a_pending_step_stays_for_a_restart(client: Client, pool: LocalPool) -> None:
    parts = client.scatter([rig.draw(at) for at in range(PARTS)])
    table = dd.from_delayed(parts, meta=META).map_partitions(Gate(), meta=META).persist()
    distributed.wait(table, rig.PATIENCE_S)
    pending = table.map_partitions(slow := Gate(0), meta=META).persist()
    with slow.holding():
        release(client, *parts, *client.futures_of(table))
        job = client.compute(mix(pending.map_partitions(gate := Gate(8), meta=META), "id"))
        eventually(lambda: job.key in client.cluster.scheduler.tasks)
        release(client, *client.futures_of(pending))
    with gate.holding():
        rig.await_copies(client, "transfer", 8)
        rig.wipe(pool)
    assert rig.ids(job) == rig.ALL and "lost" in rig.events(client)


def test_a_persisted_shuffle_of_scattered_inputs_stays_for_the_next_ones_restart(
    client: Client, pool: LocalPool
) -> None:
    parts = client.scatter([rig.draw(at) for at in range(PARTS)])
    distributed.wait(table := mix(dd.from_delayed(parts, meta=META)).persist(), rig.PATIENCE_S)
    release(client, *parts)
    job = client.compute(mix(table.map_partitions(gate := Gate(8), meta=META), "id"))
    with gate.holding():
        release(client, *client.futures_of(table))
        rig.await_copies(client, "transfer", 8)
        rig.wipe(pool)
    assert rig.ids(job) == rig.ALL and "lost" in rig.events(client)


@pytest.mark.parametrize("lot", [0.0, 1.0])
def test_two_batches_with_the_same_names_both_survive_a_loss(
    client: Client, pool: LocalPool, lot: float
) -> None:
    """Each batch has a scatter, tasks after it, and a task beside it, all under the same names."""

    def start(lot: float, late: Gate) -> Future:
        parts = client.scatter({name: rig.draw(at) for at, name in enumerate(NAMES)})
        lots = dask.delayed(float)(lot, dask_key_name="lot")
        assign = dask.delayed(lambda rows, lot: rows.assign(lot=lot))
        tiles = [assign(it, lots, dask_key_name=f"tile-{it.key}") for it in parts.values()]
        job = client.compute(rig.mix_after(dd.from_delayed(tiles, meta=META), late))
        eventually(lambda: job.key in client.cluster.scheduler.tasks)
        release(client, *parts.values())
        held.append(parts)
        return job

    held: list[dict[str, Future]] = []
    first = start(0.0, late := Gate(0))
    with late.holding(1):
        await_spent(client)
        eventually(lambda: not held_by_workers(client, "lot"))
        second = start(lot, late)
        rig.await_copies(client, "transfer", 2 * PARTS)
        rig.wipe(pool)
    assert [rig.ids(first), rig.ids(second)] == [rig.ALL] * 2 and "lost" in rig.events(client)
    assert [set(job.result().lot) for job in (first, second)] == [{0}, {lot}]


def test_a_restart_among_the_outputs_takes_the_kept_inputs(pool: LocalPool) -> None:
    """The worker remembers the transfers, and with them the old names of their inputs."""
    with cluster(pool.pool_file, n_workers=1, threads_per_worker=1) as client:
        parts = client.scatter([rig.draw(at) for at in range(PARTS)])
        frame = mix(dd.from_delayed(parts, meta=META)).map_partitions(gate := Gate(1), meta=META)
        job = client.futures_of(frame.persist())
        with gate.holding(2):
            release(client, *parts)
            rig.wipe(pool)
        assert rig.ids(*job) == rig.ALL and "lost" in rig.events(client)
