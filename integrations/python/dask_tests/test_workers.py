"""What the loss of a worker costs."""

import dask
import dask.array as da
import dask.dataframe as dd
import distributed
import numpy as np
import pandas as pd
import pytest
import rig
from distributed import Client
from rig import ALL, META, PARTS, Gate, await_copies, drawn, events, ids, mix, remove, results


@pytest.mark.parametrize("fault", ["death", "retirement"])
def test_no_finished_input_is_repeated(client: Client, fault: str) -> None:
    job = client.compute(mix(drawn(gate := Gate(8))))
    with gate.holding():
        await_copies(client, "transfer", 8)
        unfinished = gate.runs[8:].count(victim := gate.runs[0])
        if fault == "death":
            remove(client, victim)
        else:
            client.retire_workers([victim])
    assert ids(job) == ALL
    assert len(gate.runs) == PARTS + unfinished


def test_a_rechunk_repeats_no_finished_input(client: Client) -> None:
    gate, values = Gate(8), np.arange(240 * 240).reshape(240, 240)
    array = da.from_array(values, (20, 240)).map_blocks(gate, meta=values[:0])
    job = client.compute(array.rechunk((240, 20), method="p2p"))
    with gate.holding():
        await_copies(client, "transfer", 8)
        unfinished = gate.runs[8:].count(gate.runs[0])
        remove(client, gate.runs[0])
    np.testing.assert_array_equal(job.result(rig.PATIENCE_S), values)
    assert len(gate.runs) == PARTS + unfinished


@pytest.mark.parametrize("deaths", [1, 3])
def test_deaths_after_the_barrier_mix_nothing(client: Client, deaths: int) -> None:
    source, gate = Gate(), Gate(4)
    jobs = client.compute(mix(drawn(source)).map_partitions(gate, meta=META).to_delayed())
    with gate.holding():
        await_copies(client, "barrier", 1)
        remove(client, *[*dict.fromkeys([gate.runs[0], *client.nthreads()])][:deaths])
    client.cluster.scale(5)
    assert ids(*jobs) == ALL
    assert len(source.runs) == (PARTS if deaths == 1 else 2 * PARTS)


def test_a_persisted_result_comes_back_from_the_pool(client: Client) -> None:
    before = (frame := mix(drawn(gate := Gate())).persist()).compute()
    await_copies(client, "barrier", 1)
    (holder, *_), *_ = client.who_has(frame).values()
    remove(client, holder)
    pd.testing.assert_frame_equal(frame.compute(), before)
    assert len(gate.runs) == PARTS


@pytest.mark.parametrize("first", ["p2p", "tasks", "one task"])
def test_a_death_behind_shared_random_work_mixes_nothing(client: Client, first: str) -> None:
    def deal() -> list[pd.DataFrame]:
        rows = pd.concat(map(rig.draw, range(PARTS))).sort_values("lot")
        return [rows[at::PARTS] for at in range(PARTS)]

    if first == "one task":
        parts = list(dask.delayed(deal, nout=PARTS)())
        frame = dd.from_delayed(parts, meta=META)
    else:
        frame = mix(drawn(), method=first)
    job = client.compute(mix(frame.map_partitions(gate := Gate(6), meta=META), "id"))
    with gate.holding():
        await_copies(client, "transfer", 6)
        remove(client, gate.runs[-1])
    assert ids(job) == ALL


@pytest.mark.parametrize("survivor", ["stored", "on its way"])
def test_both_sides_of_a_join_see_one_run_of_their_source(client: Client, survivor: str) -> None:
    """One side's rows die with a worker, when the source that both came from has been dropped."""

    def side(worker: str, gate: Gate) -> dd.DataFrame:
        with dask.annotate(workers=[worker], allow_other_workers=True):
            copies = [dask.delayed(pd.DataFrame.copy)(part) for part in source]
            return dd.from_delayed([*map(dask.delayed(gate), copies)], meta=META)

    client.run_on_scheduler(
        lambda dask_scheduler: dask_scheduler.periodic_callbacks["stealing"].stop()
    )
    source = [dask.delayed(rig.draw)(at) for at in range(PARTS)]
    dying, living = Gate(0), Gate(PARTS - 1 if survivor == "stored" else 0)
    victim, other, _ = client.nthreads()
    right = side(victim, dying).rename(columns={"id": "same"})
    job = client.compute(side(other, living).merge(right, on="lot", broadcast=False))
    with dying.holding(), living.holding():
        remove(client, dying.runs[0])
    assert ids(job) == ALL


def test_a_late_copy_of_a_dropped_receipt_restarts_the_shuffle(client: Client) -> None:
    def swap(dask_worker: distributed.Worker) -> None:
        if key in dask_worker.data:
            dask_worker.data[key] = old

    job = client.compute(mix(drawn(gate := Gate(8))))
    with gate.holding():
        await_copies(client, "transfer", 8)
        key = results(client, "transfer")[0].key
        old, *_ = (at.data[key] for at in client.cluster.workers.values() if key in at.data)
        gate.free = 10**6
        client.run_on_scheduler(
            lambda dask_scheduler: dask_scheduler.transitions({key: "released"}, "dropped")
        )
        await_copies(client, "transfer", 8)
        client.run(swap)
    assert ids(job) == ALL
    assert events(client) == ["pooled", "outdated", "pooled"]


def test_an_adaptive_cluster_may_release_workers_in_mid_shuffle(client: Client) -> None:
    job = client.compute(mix(drawn(gate := Gate(PARTS - 1))))
    with gate.holding():
        await_copies(client, "transfer", PARTS - 1)
        assert len(client.retire_workers(n=2)) == 2
    assert (ids(job), len(gate.runs)) == (ALL, PARTS)
