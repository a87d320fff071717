"""Dask may run a barrier twice, or give it the receipts of a run that has ended."""

import threading
from typing import Any

import pytest
from distributed import Client, Reschedule, Scheduler
from distributed.scheduler import TaskState
from rig import ALL, PARTS, Gate, await_copies, drawn, events, eventually, ids, mix, remove

from keelring.dask.worker import PoolWorkerPlugin


def barrier_of(scheduler: Scheduler) -> TaskState:
    return next(task for task in list(scheduler.tasks.values()) if "barrier" in str(task.key))


def hold_first_barrier(monkeypatch: pytest.MonkeyPatch, end: Exception | None = None) -> Gate:
    """The barrier's first run waits at a gate. It then raises `end`, or else goes on."""
    gate, first, barrier = Gate(0), threading.Lock(), PoolWorkerPlugin.barrier

    def held(*args: Any) -> Any:
        if first.acquire(blocking=False) and gate(end):
            raise end
        return barrier(*args)

    monkeypatch.setattr(PoolWorkerPlugin, "barrier", held)
    return gate


@pytest.mark.parametrize("end", [Reschedule(), None])
def test_a_barrier_that_outlasts_a_restart_spares_the_next_run(
    client: Client, monkeypatch: pytest.MonkeyPatch, end: Exception | None
) -> None:
    """Its worker takes it for the next run's barrier, which the scheduler must then send again."""

    def restart(dask_scheduler: Scheduler) -> None:
        plugin, barrier = dask_scheduler.plugins["shuffle"], barrier_of(dask_scheduler)
        dask_scheduler.set_restrictions({barrier.key: {barrier.processing_on.address}})
        plugin._recover(plugin.shuffle_ids(), "restart")

    gate = hold_first_barrier(monkeypatch, end)
    job = client.compute(mix(drawn()))
    with gate.holding(1):
        (worker,) = (at for at in client.cluster.workers.values() if at.address == gate.runs[0])
        task = worker.state.tasks[barrier_of(client.cluster.scheduler).key]
        first = task.run_id
        client.run_on_scheduler(restart)
        eventually(lambda: task.run_id != first)
    assert ids(job) == ALL
    assert events(client) == ["pooled", "pooled"]


def test_a_death_at_the_barrier_repeats_no_input(
    client: Client, monkeypatch: pytest.MonkeyPatch
) -> None:
    gate = hold_first_barrier(monkeypatch)
    job = client.compute(mix(drawn(source := Gate())))
    with gate.holding(1):
        await_copies(client, "transfer", PARTS)
        remove(client, gate.runs[0])
    assert (ids(job), len(source.runs)) == (ALL, PARTS)


def test_receipts_of_an_ended_run_restart_the_shuffle(
    client: Client, monkeypatch: pytest.MonkeyPatch
) -> None:
    def end(dask_scheduler: Scheduler) -> None:
        plugin = dask_scheduler.plugins["shuffle"]
        plugin._end(*plugin.shuffle_ids(), "end")

    gate = hold_first_barrier(monkeypatch)
    job = client.compute(mix(drawn()))
    with gate.holding(1):
        client.run_on_scheduler(end)
        plugins = [at.plugins["shuffle"] for at in client.cluster.workers.values()]
        eventually(lambda: not any(plugin.heartbeat() for plugin in plugins))
    assert ids(job) == ALL
    assert events(client) == ["pooled", "outdated", "pooled"]
