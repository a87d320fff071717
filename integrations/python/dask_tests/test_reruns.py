"""A new graph reads its sources again, and a fault of the pool repeats no task that has output."""

from collections.abc import Callable
from pathlib import Path
from typing import Any

import dask
import dask.dataframe as dd
import distributed
import pandas as pd
import pytest
import rig
from distributed import Client
from distributed.shuffle._exceptions import P2PConsistencyError
from rig import (
    ALL,
    META,
    PARTS,
    Gate,
    cluster,
    events,
    eventually,
    ids,
    mix,
    receipts,
    seeded,
    shared,
)

from keelring import LocalPool, LostError, PoolFullError
from keelring.dask.groups import Groups
from keelring.dask.store import Store
from keelring.dask.worker import PoolWorkerPlugin


@pytest.mark.parametrize("columns", [["id"], ["lot", "id"]])
def test_a_new_graph_sees_a_changed_source(client: Client, columns: list[str]) -> None:
    def stamp(rows: pd.DataFrame) -> pd.DataFrame:
        return rows.assign(lot=float(change.opened.is_set()))

    change = Gate()
    frame = seeded().map_partitions(stamp, meta=META)
    for column in columns:
        frame = mix(frame, column).map_partitions(lambda rows: rows, meta=META)
    before = client.compute(frame.map_partitions(lambda rows: rows.lot.sum()).sum())
    assert before.result(rig.PATIENCE_S) == 0
    change.opened.set()
    assert frame.compute().lot.sum() == len(ALL)


def test_a_retry_sees_a_changed_source(client: Client) -> None:
    def stamp(rows: pd.DataFrame) -> pd.DataFrame:
        return rows.assign(lot=float(change.opened.is_set()))

    change = Gate()
    parts = mix(seeded().map_partitions(stamp, meta=META), "id").to_delayed()
    job = client.compute(dask.delayed(lambda all: 1 / int(pd.concat(all).lot.sum()))(parts))
    assert isinstance(job.exception(rig.PATIENCE_S), ZeroDivisionError)
    change.opened.set()
    job.retry()
    assert job.result(rig.PATIENCE_S) == 1 / len(ALL)


def joined() -> dd.DataFrame:
    source = seeded()
    other = source.map_partitions(lambda rows: rows[["id"]])
    return source.merge(other, on="id", broadcast=False)


@pytest.mark.parametrize("shape", ["shuffle", "join", "chain"])
def test_a_loss_repeats_no_finished_or_running_write(pool: LocalPool, shape: str) -> None:
    with cluster(pool.pool_file, threads_per_worker=1, n_workers=2) as client:
        frames = {"shuffle": mix(seeded()), "join": joined(), "chain": mix(mix(seeded()), "id")}
        writes = frames[shape].map_partitions(write := Gate(2), meta=META).persist()
        with write.holding(4):
            rig.wipe(pool)
            client.cluster.scale(3)  # This worker meets the loss while two writes are running.
            eventually(lambda: "lost" in events(client))
        assert (ids(*client.futures_of(writes)), len(write.runs)) == (ALL, PARTS)


def test_a_loss_leaves_a_finished_job_alone(client: Client, pool: LocalPool) -> None:
    parts = mix(seeded()).to_delayed()
    distributed.wait(writes := client.compute([*map(dask.delayed(write := Gate()), parts)]))
    rig.wipe(pool)
    assert ids(*client.compute(parts)) == ALL
    assert (ids(*writes), len(write.runs)) == (ALL, PARTS)


def test_a_loss_in_a_later_querys_run_leaves_a_finished_job_alone(
    client: Client, pool: LocalPool
) -> None:
    parts = mix(seeded().map_partitions(read := Gate(PARTS + 8), meta=META)).to_delayed()
    distributed.wait(writes := client.compute([*map(dask.delayed(write := Gate()), parts)]))
    later = client.compute(parts)
    with read.holding():
        rig.await_copies(client, "transfer", 8)
        rig.wipe(pool)
    assert ids(*later) == ALL and "lost" in events(client)
    assert (ids(*writes), len(write.runs)) == (ALL, PARTS)


def recover(dask_scheduler: distributed.Scheduler) -> None:
    dask_scheduler.plugins["shuffle"].remove_worker(dask_scheduler, "idle", stimulus_id="left")


@pytest.mark.parametrize("takes_results", [False, True])
def test_a_job_that_reads_the_same_source_again_outdates_no_other(
    pool: LocalPool, takes_results: bool
) -> None:
    with cluster(pool.pool_file, threads_per_worker=1, n_workers=2) as client:
        read, write = Gate(), Gate(2)
        source = dd.from_delayed([*map(dask.delayed(read), seeded().to_delayed())], meta=META)
        writes = mix(source).map_partitions(write, meta=META).persist()
        with write.holding(4):
            taken = client.futures_of(writes) if takes_results else []
            other = client.submit(lambda rows, _: rows, client.compute(mix(source, "id")), taken)
            eventually(lambda: other.key in client.cluster.scheduler.tasks)
            client.run_on_scheduler(recover)
        assert ids(other) == ALL
        assert (ids(*client.futures_of(writes)), len(write.runs)) == (ALL, PARTS)


@pytest.mark.parametrize("graphs", [1, 2])
def test_the_halves_of_a_split_see_one_run_of_their_source(pool: LocalPool, graphs: int) -> None:
    def hold_first(rows: pd.DataFrame) -> pd.DataFrame:
        return dying(rows) if rows.id.min() < len(ALL) // PARTS else rows

    with cluster(pool.pool_file, threads_per_worker=3, n_workers=3) as client:
        dying, last = Gate(0), Gate(0)
        *parts, end = (dask.delayed(rig.draw)(at) for at in range(PARTS))
        table = dd.from_delayed([*parts, dask.delayed(last)(end)], meta=META)
        high = table[table.lot >= 0.5].map_partitions(hold_first, meta=META)
        frames = [mix(table[table.lot < 0.5], "id"), mix(high, "id")]
        halves = client.compute(frames) if graphs == 1 else [*map(client.compute, frames)]
        with dying.holding(1), last.holding(1):
            rig.await_copies(client, "transfer", 2 * PARTS - 3)
            rig.remove(client, dying.runs[0])
        assert ids(*halves) == ALL


def test_a_shuffle_that_is_submitted_again_leaves_its_first_graph_alone(pool: LocalPool) -> None:
    with cluster(pool.pool_file, threads_per_worker=2 * PARTS) as client:
        read, write = Gate(PARTS), Gate(2)
        source = shared(seeded(), read)
        written, counted = (mix(source, on).to_delayed() for on in ("id", "lot"))
        count = dask.delayed(len)(counted)
        first, *writes = client.compute([count, *map(dask.delayed(write), written)])
        with write.holding():
            assert first.result(rig.PATIENCE_S) == PARTS
            again = client.compute(dask.delayed(pd.concat)(counted))
            with read.holding(PARTS + 1):
                client.run_on_scheduler(recover)
        assert (ids(*writes), ids(again), len(write.runs)) == (ALL, ALL, PARTS)


def test_another_jobs_reads_repeat_no_write_before_a_shuffle(client: Client) -> None:
    source = shared(rig.drawn(), read := Gate(PARTS))
    job = client.compute(mix(source.map_partitions(write := Gate(8), meta=META)))
    with write.holding():
        rig.await_copies(client, "transfer", 8)
        other = client.compute(mix(source, "id"))
        with read.holding(PARTS + 8):
            client.run_on_scheduler(recover)
    assert (ids(job), ids(other), len(write.runs)) == (ALL, ALL, PARTS)


def test_a_partly_used_shuffle_may_come_again_in_another_order(pool: LocalPool) -> None:
    with cluster(pool.pool_file, threads_per_worker=1, n_workers=2) as client:
        frame = seeded().map_partitions(lambda rows: rows.sample(frac=1), meta=META)
        writes = mix(frame).map_partitions(write := Gate(2), meta=META).persist()
        with write.holding(4):
            rig.wipe(pool)
        assert (ids(*client.futures_of(writes)), len(write.runs)) == (ALL, PARTS)
        assert "lost" in events(client)


@pytest.mark.parametrize("other", ["is shuffled", "is kept", "was fetched"])
def test_a_loss_starts_a_split_afresh_only_if_no_half_is_out(
    client: Client, pool: LocalPool, other: str
) -> None:
    table = shared(rig.drawn(), Gate())
    low = table[table.lot < 0.5].map_partitions(gate := Gate(8), meta=META)
    high = table[table.lot >= 0.5]
    if other == "is shuffled":
        high = mix(high.map_partitions(gate, meta=META), "id")
    halves = client.compute([mix(low, "id"), high])
    with gate.holding():
        rig.await_copies(client, "transfer", 8)
        if other != "is shuffled":
            distributed.wait(halves[1])
        if other == "was fetched":
            key = halves.pop().key
            eventually(lambda: key not in client.cluster.scheduler.tasks)
        rig.wipe(pool)
    if error := halves[0].exception(rig.PATIENCE_S):
        assert other != "is shuffled" and isinstance(error, LostError)
        client.sync(client.scheduler.retry, keys=[halves[0].key])
        assert client.submit(len, halves[0]).exception(rig.PATIENCE_S)
    else:
        assert ids(*halves) == ALL


def test_a_loss_never_trusts_a_shuffle_for_the_digests_of_another_run(
    client: Client, pool: LocalPool, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def absent_once(groups: Groups) -> str:
        monkeypatch.undo()
        return "the pool does not answer"

    monkeypatch.setattr(Groups, "open", absent_once)
    table, late = shared(rig.drawn(), Gate()), Gate(0)
    low = mix(table[table.lot < 0.5]).map_partitions(Gate(), meta=META)
    halves = client.compute([rig.mix_after(low, late), table[table.lot >= 0.5]])
    with late.holding(1):
        distributed.wait(halves[1])
        eventually(lambda: not rig.results(client, "draw") and len(receipts(client)) == PARTS)
        rig.wipe(pool)
    error = halves[0].exception(rig.PATIENCE_S)
    assert events(client)[0] == "absent" and "lost" in events(client)
    assert isinstance(error, LostError) if error else ids(*halves) == ALL


def test_a_loss_starts_a_join_with_its_own_random_source_afresh(
    client: Client, pool: LocalPool
) -> None:
    source = rig.drawn(gate := Gate(8))
    job = client.compute(source.merge(source.map_partitions(lambda rows: rows[["lot"]]), on="lot"))
    with gate.holding():
        rig.await_copies(client, "transfer", 16)
        rig.wipe(pool)
    assert ids(job) == ALL


def test_a_death_with_overflow_repeats_no_other_workers_write(
    pool: LocalPool, monkeypatch: pytest.MonkeyPatch
) -> None:
    def refuse(*_: object) -> None:
        raise PoolFullError("the pool is full")

    monkeypatch.setattr(Store, "_put_in_pool", refuse)
    with cluster(pool.pool_file, threads_per_worker=1) as client:
        frame = seeded().map_partitions(read := Gate(), meta=META)
        writes = mix(frame).map_partitions(write := Gate(6), meta=META).persist()
        with write.holding(7):
            victim = min(read.runs, key=write.runs.count)
            rig.remove(client, victim)
        assert ids(*client.futures_of(writes)) == ALL
        assert len(write.runs) - write.runs.count(victim) == PARTS


def test_a_worker_that_has_left_the_run_fails_no_reader_of_its_overflow(
    pool: LocalPool, monkeypatch: pytest.MonkeyPatch
) -> None:
    def refuse(*_: object) -> None:
        raise PoolFullError("the pool is full")

    read_kept = Store.read_kept
    refusals = [P2PConsistencyError("Scheduler is unaware of this worker")]

    def refuse_once(store: Store, name: str, start: int, size: int) -> object:
        try:
            refusal = refusals.pop()
        except IndexError:
            return read_kept(store, name, start, size)
        raise refusal

    monkeypatch.setattr(Store, "_put_in_pool", refuse)
    monkeypatch.setattr(Store, "read_kept", refuse_once)
    with cluster(pool.pool_file, threads_per_worker=1) as client:
        assert ids(*client.futures_of(mix(seeded()).persist())) == ALL
    assert not refusals


@pytest.mark.parametrize("source", [seeded, rig.drawn])
def test_a_persisted_frame_never_has_two_runs(pool: LocalPool, source: Callable) -> None:
    with cluster(pool.pool_file, {"keelring.linger": "100ms"}, threads_per_worker=4) as client:
        frame = mix(source()).map_partitions(gate := Gate(0), meta=META).persist()
        with gate.holding(5):  # So more than one worker gets partitions.
            parts = client.futures_of(frame)
        distributed.wait(parts)
        eventually(lambda: rig.sealed(pool) == 0)
        rig.remove(client, gate.runs[0])
        job = client.submit(pd.concat, parts)
        if source is seeded:
            assert ids(job) == ALL
        else:
            assert isinstance(job.exception(rig.PATIENCE_S), LostError)


def test_a_lingering_shuffle_meets_no_new_run_of_its_source(client: Client) -> None:
    table = shared(rig.drawn(), Gate())
    low, high = (mix(table[half], "id") for half in (table.lot < 0.5, table.lot >= 0.5))
    distributed.wait(count := client.compute(dask.delayed(len)(low.to_delayed())))
    assert (ids(*client.compute([low, high])), count.result()) == (ALL, PARTS)


def test_a_death_without_a_pool_repeats_no_finished_write(tmp_path: Path) -> None:
    with cluster(tmp_path / "absent", n_workers=2, threads_per_worker=1) as client:
        survivor, victim = client.cluster.scheduler.workers
        parts = map(dask.delayed(hold := Gate(4)), mix(seeded()).to_delayed())
        with dask.annotate(workers=[survivor]):
            tasks = [*map(dask.delayed(write := Gate()), parts)]
        writes = client.compute(tasks, optimize_graph=False)
        with hold.holding(5):
            eventually(lambda: any(each.done() for each in writes))
            rig.remove(client, victim)
        assert (ids(*writes), len(write.runs)) == (ALL, PARTS)


def test_a_second_loss_repeats_no_write_of_a_shuffle_that_left_the_pool(
    pool: LocalPool, monkeypatch: pytest.MonkeyPatch
) -> None:
    def read_slowly(*args: Any, **options: Any) -> Any:
        rows = get(*args, **options)
        return rows if late.opened.is_set() else read(rows)

    get = PoolWorkerPlugin.get_output_partition
    monkeypatch.setattr(PoolWorkerPlugin, "get_output_partition", read_slowly)
    with cluster(pool.pool_file, n_workers=1, threads_per_worker=2 * PARTS) as client:
        source, write = shared(seeded(), Gate()), Gate()
        early, late, read = Gate(0), Gate(0), Gate(4)
        *parts, last = source.to_delayed(optimize_graph=False)
        first, second = (
            mix(dd.from_delayed([*parts, dask.delayed(gate)(last)], meta=META), on)
            for gate, on in ((early, "id"), (late, "lot"))
        )
        tasks = [*map(dask.delayed(write), first.to_delayed(optimize_graph=False))]
        other = dask.delayed(pd.concat)(second.to_delayed(optimize_graph=False))
        job, *writes = client.compute([other, *tasks], optimize_graph=False)
        with early.holding(1):
            eventually(lambda: len(rig.results(client, "transfer")) == 2 * PARTS - 2)
            rig.wipe(pool)
        with read.holding():
            eventually(lambda: sum(each.done() for each in writes) == 4)
            rig.wipe(pool)
            late.opened.set()
            assert ids(job) == ALL
        assert (ids(*writes), len(write.runs), events(client).count("lost")) == (ALL, PARTS, 2)


def test_shuffles_that_restart_in_turn_end_with_one_run_of_their_source(pool: LocalPool) -> None:
    def half(high: bool, first: Gate, second: Gate) -> dd.DataFrame:
        held = dask.delayed(second)(dask.delayed(first)(last))
        table = dd.from_delayed([*parts, held], meta=META)
        return mix(table[(table.lot >= 0.5) == high], "id")

    def await_receipts() -> None:
        eventually(lambda: len(rig.results(client, "transfer")) == 2 * PARTS - 2)

    with cluster(pool.pool_file, n_workers=1, threads_per_worker=4) as client:
        *parts, last = (dask.delayed(rig.draw)(at) for at in range(PARTS))
        gates = [(Gate(0), Gate(1)) for _ in range(2)]
        job = client.compute(dd.concat([half(False, *gates[0]), half(True, *gates[1])]))
        with gates[0][1].holding(0), gates[1][1].holding(0):
            await_receipts()
            rig.wipe(pool)
            for first, second in gates:
                first.opened.set()
                eventually(lambda runs=second.runs: len(runs) == 2)
                await_receipts()
        assert ids(job) == ALL


@pytest.mark.parametrize("source", [seeded, rig.drawn])
@pytest.mark.parametrize("future", ["came first", "came later"])
def test_a_loss_swaps_no_rows_that_the_program_has_read(
    client: Client, pool: LocalPool, source: Callable, future: str
) -> None:
    def start() -> distributed.Future:
        both = [dask.delayed(lambda rows, _: gate(rows))(it, dask.delayed(len)(it)) for it in parts]
        return client.compute(mix(dd.from_delayed([*both, nothing], meta=META), "id"))

    parts = [*map(dask.delayed(Gate()), source().to_delayed())]
    gate, late = Gate(0), Gate(0)
    nothing = dask.delayed(late)(rig.draw(0)[:0])
    if future == "came first":
        futures = client.compute(parts, optimize_graph=False)
    job = start()
    with late.holding(1):
        with gate.holding():
            if future == "came later":
                futures = client.compute(parts, optimize_graph=False)
            read = pd.concat(client.gather(futures))
        tasks = [client.cluster.scheduler.tasks[each.key] for each in futures]
        del futures
        eventually(lambda: len(receipts(client)) == PARTS)
        eventually(lambda: all(task.state == "released" for task in tasks))
        rig.wipe(pool)
    if source is seeded:
        assert sorted(job.result(rig.PATIENCE_S).lot) == sorted(read.lot)
    else:
        assert isinstance(job.exception(rig.PATIENCE_S), LostError)


def test_the_loss_of_a_lingering_manifest_repeats_no_input(client: Client) -> None:
    parts = mix(seeded().map_partitions(read := Gate(), meta=META)).to_delayed()
    distributed.wait(job := client.compute(dask.delayed(len)(parts)))
    rig.await_copies(client, "barrier", 1)
    client.cluster.scale(4)
    client.wait_for_workers(4)
    client.amm.stop()
    client.replicate([job])
    (barrier,) = rig.results(client, "barrier")
    rig.remove(client, *(worker.address for worker in barrier.who_has))
    story = client.cluster.scheduler.story(barrier.key)
    assert [step.finish for step in story][-2:] == ["memory", "released"]
    assert (job.result(), len(read.runs)) == (PARTS, PARTS)


def test_a_loss_never_trusts_a_shuffle_that_another_query_has_run_again(
    client: Client, pool: LocalPool
) -> None:
    def own(frame: dd.DataFrame) -> dd.DataFrame:
        """Dask fuses this step with the one before, so the queries share no more than they must."""
        return frame.map_partitions(Gate(), meta=META)

    table, late, unread = rig.drawn(read := Gate()), Gate(0), Gate(0)
    low, high = mix(table[table.lot < 0.5]), table[table.lot >= 0.5]
    parts = client.futures_of(dd.concat([rig.mix_after(own(low), late), high]).persist())
    with unread.holding(0):
        with late.holding(1):
            eventually(lambda: len(receipts(client)) == sum(it.done() for it in parts) == PARTS)
            other = rig.mix_after(dd.concat([own(low), own(high)]), unread).persist()
            eventually(lambda: len(receipts(client)) == 3 * PARTS)
            assert len(read.runs) == 2 * PARTS
            rig.wipe(pool)
        errors = [error for each in parts if (error := each.exception(rig.PATIENCE_S))]
        client.cancel(other)
    assert "lost" in events(client) and all(isinstance(each, LostError) for each in errors)
    assert errors or ids(*parts) == ALL


def test_a_death_may_replace_the_rows_of_a_released_table_as_dask_does(
    client: Client, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("keelring.dask.scheduler.copy_result", lambda *_: None)
    distributed.wait(table := rig.drawn().persist())
    job = client.compute(rig.mix_after(table, late := Gate(0)))
    with late.holding(1):
        del table
        eventually(lambda: len(receipts(client)) == PARTS and not rig.results(client, "draw"))
        (holder,) = receipts(client)[0].who_has
        rig.remove(client, holder.address)
    assert ids(job) == ALL
