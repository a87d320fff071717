"""A new graph reads its sources again, and a fault of the pool repeats no task that has output."""

import dask
import dask.dataframe as dd
import distributed
import pandas as pd
import pytest
import rig
from distributed import Client
from rig import ALL, META, PARTS, Gate, cluster, events, eventually, ids, mix, seeded

from keelring import LocalPool
from keelring.dask import lineage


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


def test_a_shuffle_that_is_submitted_again_leaves_its_first_graphs_job(client: Client) -> None:
    def jobs(dask_scheduler: distributed.Scheduler) -> list[int]:
        graphs = dask_scheduler.plugins["shuffle"]._graphs
        return [
            len(each) for each, _ in lineage._jobs(lineage._open_barriers(dask_scheduler), graphs)
        ]

    source = rig.drawn(gate := Gate(0))
    counts = [dask.delayed(len)(mix(source, on).to_delayed()) for on in ("id", "lot")]
    both = client.compute(counts)
    with gate.holding(1):
        eventually(lambda: client.run_on_scheduler(jobs) == [2])
        again = client.compute(counts[0] + 1)
        eventually(lambda: client.run_on_scheduler(jobs) == [1, 1])
    assert client.gather([*both, again]) == [PARTS, PARTS, PARTS + 1]
