"""The scheduler's part: it gives each run of a shuffle a group, and decides what a fault costs."""

import asyncio
import dataclasses
import logging
import random
import time
import uuid
from collections.abc import Collection, Iterable, Sequence
from typing import Any, Literal

from dask.typing import Key
from distributed import Scheduler
from distributed.protocol.pickle import dumps
from distributed.scheduler import TaskState, WorkerState
from distributed.shuffle import ShuffleSchedulerPlugin
from distributed.shuffle._core import ShuffleRunSpec, ShuffleSpec, barrier_key, id_from_key
from distributed.shuffle._rechunk import ArrayRechunkSpec
from distributed.shuffle._shuffle import DataFrameShuffleSpec
from tornado.ioloop import PeriodicCallback

import keelring
from keelring.dask import lineage, reruns
from keelring.dask.copies import copy_result
from keelring.dask.groups import Groups
from keelring.dask.history import History
from keelring.dask.kept import KeptInputs, let_go
from keelring.dask.lineage import KEEPER
from keelring.dask.pool import Pool
from keelring.dask.worker import PoolSpec, PoolWorkerPlugin

logger = logging.getLogger("distributed.keelring")

# Each finished shuffle that lingers takes one of the pool's groups, which other programs need too.
_LINGERING_MAX = 32
_TIDY_PERIOD_MS = 500
# A task that waits for a restart is sent back after this time, and so holds no thread for long.
_RETRY_S = 0.2


@dataclasses.dataclass
class _Pooled:
    """A run of a shuffle with receipts. Without a group, the workers keep all its blocks."""

    group: keelring.Group | None
    run_id: int
    # The workers that keep blocks which the pool did not take.
    holders: set[str] = dataclasses.field(default_factory=set)
    needed_at: float = dataclasses.field(default_factory=time.monotonic)
    # The run of each task that has been given an output.
    users: dict[Key, int | None] = dataclasses.field(default_factory=dict)
    is_lost: bool = False


def _has_refused(barrier: TaskState) -> bool:
    """A barrier that has itself failed must not pass for being tried again."""
    return barrier.state == "erred" and barrier.exception_blame is barrier


def _has_lost_input(task: TaskState, state: str) -> bool:
    return state == "processing" and any(each.state != "memory" for each in task.dependencies)


class PoolSchedulerPlugin(ShuffleSchedulerPlugin):
    """Takes the place of Dask's own plug-in, which still runs a shuffle that gets no group."""

    def __init__(self, scheduler: Scheduler, pool: Pool) -> None:
        super().__init__(scheduler)
        scheduler.handlers.update(
            retry=self._retry,
            shuffle_get_or_create=self._open_and_get,
            keelring_barrier=self._check_receipts,
            keelring_make_room=self._make_room,
            keelring_overflow=self._overflow,
            keelring_readers=self._readers,
            keelring_lost=self._lost,
            keelring_use=self._use,
        )
        self._remove_replicas = scheduler.remove_all_replicas
        scheduler.remove_all_replicas = self._note_gone
        self._pool, self._groups = pool, Groups(pool)
        self._pooled: dict[str, _Pooled] = {}
        # How often each shuffle has lost a block. After that it avoids the pool.
        self._losses: dict[str, int] = {}
        # The P2P shuffles that may hold rows from an input's earlier run, and must restart.
        self._spoilt: set[str] = set()
        self._history = History()
        self._kept = KeptInputs(scheduler)
        self._opening = asyncio.Lock()
        self._opened: keelring.Group | None = None
        self._due: list[str] | None = None
        self._tidying = PeriodicCallback(self._tidy, _TIDY_PERIOD_MS)

    async def start(self, scheduler: Scheduler) -> None:
        plugin = dumps(PoolWorkerPlugin())
        await scheduler.register_worker_plugin(None, plugin, name="shuffle", idempotent=False)
        self._tidying.start()

    def restart(self, scheduler: Scheduler) -> None:
        super().restart(scheduler)
        self._losses.clear()
        self._spoilt.clear()
        self._history = History()
        self._kept.clear()
        self._close_groups()

    async def close(self) -> None:
        self._tidying.stop()
        self._close_groups()
        await self._groups.all_closed()

    def names_parcels(self, task: TaskState) -> bool:
        """Whether the task's result is a receipt or a manifest."""
        return any(id_from_key(each.key) in self._pooled for each in (task, *task.dependents))

    # The start of a run

    def update_graph(
        self, scheduler: Scheduler, *, tasks: Iterable[Key], keys: Iterable[Key], **_: Any
    ) -> None:
        self._end_finished_behind(keys)
        for key in keys:
            self._history.note_future(scheduler.tasks[key])
        self._kept.watch(filter(None, map(scheduler.tasks.get, filter(id_from_key, tasks))))

    def _retry(self, keys: Collection[Key], client: str | None = None) -> Any:
        self._end_finished_behind(keys)
        return self.scheduler.stimulus_retry(keys, client)

    def _end_finished_behind(self, keys: Iterable[Key]) -> None:
        # Dask would have dropped a finished shuffle, so these tasks must read the sources again.
        # Each shuffle that ends here can uncover an earlier one.
        wanted = [self.scheduler.tasks[key] for key in keys]
        seen: set[TaskState] = set()
        while needed := lineage.needed_for(wanted) - seen:
            seen |= needed
            for task in needed:
                if (id := id_from_key(task.key)) and not task.waiters and not _has_refused(task):
                    self._history.forget(id)
                    self._let_go([task.key])
        for task in seen:
            if task.state in ("released", "erred"):
                self._history.close(task)

    async def _open_and_get(self, shuffle_id: str, key: Key, worker: str) -> Any:
        def is_new() -> bool:
            return shuffle_id not in self.active_shuffles and shuffle_id not in self._losses

        if not is_new():
            return self.get_or_create(shuffle_id, key, worker)
        async with self._opening:
            if is_new():
                if isinstance(group := await self._groups.open(), str):
                    self._report("absent", shuffle_id, group)
                else:
                    self._opened = group
            try:
                return self.get_or_create(shuffle_id, key, worker)
            finally:
                if self._opened:  # The task was cancelled meanwhile.
                    self._groups.close(self._opened)
                    self._opened = None

    def _retrieve_spec(self, shuffle_id: str) -> ShuffleSpec:
        spec = super()._retrieve_spec(shuffle_id)
        if self._opened and type(spec) in (DataFrameShuffleSpec, ArrayRechunkSpec):
            return PoolSpec(spec.id, spec.disk, spec, self._pool, self._opened.name)
        if self._history.has_digests(shuffle_id):  # P2P has no digests.
            name = f"dask-{uuid.uuid4().hex}"
            return PoolSpec(spec.id, spec.disk, spec, self._pool, name, uses_pool=False)
        return spec

    def _create(self, shuffle_id: str, key: Key, worker: str) -> ShuffleRunSpec:
        run = super()._create(shuffle_id, key, worker)
        if self._opened and isinstance(run.spec, PoolSpec):
            self._pooled[shuffle_id], self._opened = _Pooled(self._opened, run.run_id), None
            self._report("pooled", shuffle_id)
        elif isinstance(run.spec, PoolSpec):
            workers = self.active_shuffles[shuffle_id].participating_workers
            self._pooled[shuffle_id] = _Pooled(None, run.run_id, holders=workers)
        return run

    def _ensure_output_tasks_are_non_rootish(self, spec: ShuffleSpec) -> None:
        if not isinstance(spec, PoolSpec):
            super()._ensure_output_tasks_are_non_rootish(spec)

    def transition(
        self, key: Key, start: str, finish: str, *args: Any, stimulus_id: str, **kwargs: Any
    ) -> None:
        task = self.scheduler.tasks[key]
        self._history.note(task, finish)
        if finish == "released" and (start == "memory" or _has_lost_input(task, start)):
            self._note_resent(task)
        is_sent_again = (start, finish) == ("processing", "released") and task.waiters
        if is_sent_again and id_from_key(key) in self._pooled:
            return  # Dask would end the run and keep its receipts. Our barrier can simply repeat.
        super().transition(key, start, finish, *args, stimulus_id=stimulus_id, **kwargs)
        if finish == "memory" and self._pooled and self.names_parcels(task):
            if id_from_key(key):
                self.scheduler.client_desires_keys([key], KEEPER)
            copy_result(self.scheduler, task, stimulus_id)
        elif finish == "forgotten":
            self._kept.forget(task)
            self._losses.pop(id_from_key(key), None)
            for source in task.dependencies:
                if not source.dependents and id_from_key(source.key) in self._pooled:
                    # No transition may begin inside another.
                    self.scheduler.loop.add_callback(self._let_go, [source.key])

    def _note_resent(self, task: TaskState) -> None:
        """P2P would keep the rows that this task has sent, and ignore those of its next run."""
        for id in (id_from_key(each.key) for each in task.waiters or ()):
            if id in self.active_shuffles and id not in self._pooled:
                self._spoilt.add(id)

    # The end of a run. A finished shuffle lingers, so that a lost output can be read again.

    def _tidy(self) -> None:
        self._restart_lost()
        now = time.monotonic()
        for id, pooled in list(self._pooled.items()):
            if self._barrier(id).state in ("erred", "released"):
                self._end(id, f"keelring-failed-{time.time()}")
            elif not self._lingers(id):
                pooled.needed_at = now
        lingering = [(id, each) for id, each in reversed(self._pooled.items()) if self._lingers(id)]
        self._let_go(
            barrier_key(id)
            for newer, (id, each) in enumerate(lingering)
            if newer >= _LINGERING_MAX or each.holders or now - each.needed_at > self._pool.linger
        )
        self._kept.release_spent()

    def _note_gone(self, task: TaskState) -> None:
        """Dask is about to compute a lost result again if it is wanted. Our wish must not count."""
        self._remove_replicas(task)
        if id_from_key(task.key) and (keeper := self.scheduler.clients.get(KEEPER)):
            self.scheduler._client_releases_keys([task.key], keeper, {})

    async def _make_room(self, id: str, run_id: int) -> None:
        self._let_go(map(barrier_key, filter(self._lingers, self._pooled)))
        await self._groups.all_closed()

    def _lingers(self, id: str) -> bool:
        return self._barrier(id).state == "memory" and not self._barrier(id).waiters

    def _let_go(self, keys: Iterable[Key]) -> None:
        let_go(self.scheduler, keys)

    def _end(self, id: str, stimulus_id: str) -> None:
        if shuffle := self.active_shuffles.get(id):
            self._fail_on_workers(shuffle, f"{shuffle} has ended")
            self._clean_on_scheduler(id, stimulus_id)

    def _clean_on_scheduler(self, id: str, stimulus_id: str) -> None:
        super()._clean_on_scheduler(id, stimulus_id)
        self._spoilt.discard(id)
        if pooled := self._pooled.pop(id, None):
            self.scheduler.loop.add_callback(self._let_go, [barrier_key(id)])
            if pooled.group:
                self._groups.close(pooled.group)

    def _close_groups(self) -> None:
        while self._pooled:
            if group := self._pooled.popitem()[1].group:
                self._groups.close(group)

    # Faults

    def remove_worker(
        self, scheduler: Scheduler, worker: str, *, stimulus_id: str, **kwargs: Any
    ) -> None:
        for id, pooled in self._pooled.items():
            pooled.is_lost |= worker in pooled.holders
            self.active_shuffles[id].participating_workers.discard(worker)
        # A restart can archive other shuffles, so Dask must not be iterating over those meanwhile.
        due: list[str] = []
        self._due = due
        try:
            super().remove_worker(scheduler, worker, stimulus_id=stimulus_id, **kwargs)
        finally:
            self._due = None
        self._recover(due, stimulus_id)
        for barrier in map(self._barrier, self._pooled):
            for task in barrier, *barrier.dependencies:
                copy_result(scheduler, task, stimulus_id)

    def valid_workers_downscaling(
        self, scheduler: Scheduler, workers: list[WorkerState]
    ) -> list[WorkerState]:
        needed: set[str] = set()
        for id, shuffle in self.active_shuffles.items():
            pooled = self._pooled.get(id)
            needed |= pooled.holders if pooled else shuffle.participating_workers
        return [worker for worker in workers if worker.address not in needed]

    def _overflow(self, id: str, run_id: int, worker: str, why: str) -> None:
        if self._is_current(id, run_id):
            self._pooled[id].holders.add(worker)
            self._report("overflow", id, why)

    def _readers(self, id: str, run_id: int, worker: str) -> list[str]:
        """The workers that could read for this one. Those that could not write come last."""
        if not self._is_current(id, run_id) or self._pooled[id].is_lost:
            return []
        others = [each.address for each in self.scheduler.running if each.address != worker]
        random.shuffle(others)
        return sorted(others, key=self._pooled[id].holders.__contains__)

    async def _lost(self, id: str, run_id: int, why: str) -> bool:
        """Whether the task that could not read its output should try again."""
        if self._is_current(id, run_id) and not self._pooled[id].is_lost:
            if self._losses.get(id, 0) > self.scheduler.allowed_failures:
                return False
            self._losses[id] = self._losses.get(id, 0) + 1
            self._report("lost", id, why)
            self._pooled[id].is_lost = True
            self._restart_lost()
        await asyncio.sleep(_RETRY_S if self._is_current(id, run_id) else 0)
        return True

    async def _use(self, id: str, run_id: int, key: Key) -> bool:
        """Whether a task may go on with the output that it has read. It may then write anywhere."""
        if not self._is_current(id, run_id):
            return False
        if self._pooled[id].is_lost:
            await asyncio.sleep(_RETRY_S)
            return False
        if task := self.scheduler.tasks.get(key):
            self._pooled[id].users[key] = task.run_id
        return True

    def _restart_lost(self) -> None:
        self._recover([], f"keelring-lost-{time.time()}")

    def _restartable(self) -> list[str]:
        """A restart would repeat the running tasks that have their outputs, so it awaits them."""
        return [id for id, run in self._pooled.items() if run.is_lost and not self._is_in_use(id)]

    def _is_in_use(self, id: str) -> bool:
        users, outputs = self._pooled[id].users, self._barrier(id).dependents
        return any(at.state == "processing" and users.get(at.key) == at.run_id for at in outputs)

    def _check_receipts(
        self, id: str, run_id: int, receipts: Sequence[tuple[Key, int, bytes]]
    ) -> Literal["good", "outdated", "mixed"]:
        if not self._is_current(id, run_id):
            return "outdated"
        tasks, stimulus_id = self.scheduler.tasks, f"keelring-outdated-{time.time()}"
        # Dask takes a late copy of a dropped receipt for the result of the task's next run.
        if any(key in tasks and tasks[key].run_id != number for key, number, _ in receipts):
            self._report("outdated", id, "a receipt is from an earlier run of its task")
            self._recover([id], stimulus_id)
        elif old := self._history.differing(id, {key: digest for key, _, digest in receipts}):
            later = lineage.reach([self._barrier(id)], lambda task: task.dependents)
            is_lost = any(id_from_key(task.key) in self._losses for task in later)
            results = reruns.take_back(self.scheduler, self._history, old, is_pools_fault=is_lost)
            if results is None:
                return "mixed"
            self._drop(results, stimulus_id)
            self._recover([], stimulus_id)
        is_good = self._is_current(id, run_id) and self._barrier(id).state == "processing"
        return "good" if is_good else "outdated"

    def get(self, id: str, worker: str) -> Any:
        """Recalls a barrier that has only an ended run's receipts, before it fails the job."""
        barrier = self.scheduler.tasks.get(barrier_key(id))
        if id not in self.active_shuffles and barrier and barrier.state == "processing":
            self._report("outdated", id, "the receipts are from a run that has ended")
            self._recover([id], f"keelring-outdated-{time.time()}")
        return super().get(id, worker)

    def _restart_shuffle(self, id: str, scheduler: Scheduler, *, stimulus_id: str) -> None:
        if self._due is None:
            self._recover([id], stimulus_id)
        else:
            self._due.append(id)

    def _recover(self, broken: Iterable[str], stimulus_id: str) -> None:
        """Restarts some shuffles. Then drops outdated results, which can outdate further ones."""
        for id in broken:
            self._start_again(id, stimulus_id)
        while True:
            if lost := [*self._spoilt, *self._restartable()]:
                self._start_again(lost[0], stimulus_id)
            elif replaced := self._history.take_replaced():
                self._drop(reruns.outdated(self.scheduler, self._history, replaced), stimulus_id)
            else:
                break
        self.scheduler.stimulus_queue_slots_maybe_opened(stimulus_id=stimulus_id)

    def _drop(self, results: set[TaskState], stimulus_id: str) -> None:
        for id in filter(None, (id_from_key(task.key) for task in results)):
            self._report("outdated", id, "a task behind it must run again")
            if id in self._pooled:
                self._pooled[id].is_lost = True
            else:
                self._start_again(id, stimulus_id)
        self._kept.allow_drop(results)
        keys = [at.key for at in results if at.state == "memory" and not id_from_key(at.key)]
        self.scheduler.transitions(dict.fromkeys(keys, "released"), stimulus_id)

    def _start_again(self, id: str, stimulus_id: str) -> None:
        self._end(id, stimulus_id)
        self._let_go([barrier_key(id)])
        barrier = self.scheduler.tasks.get(barrier_key(id))
        if barrier and barrier.state != "released":
            super()._restart_shuffle(id, self.scheduler, stimulus_id=stimulus_id)

    def _restart_recommendations(self, id: str) -> dict[Key, str]:
        """P2P repeats its finished outputs, and their writes. Digests make that needless."""
        own: dict[Key, str] = super()._restart_recommendations(id)
        if not self._history.has_digests(id) or self._barrier(id).state == "erred":
            return own
        done = {task.key for task in self._barrier(id).dependents if task.state == "memory"}
        # Dask gives up once one output has failed, but the pool must not fail the others.
        return {key: "released" for key in own or [barrier_key(id)] if key not in done}

    def _barrier(self, id: str) -> TaskState:
        return self.scheduler.tasks[barrier_key(id)]

    def _is_current(self, id: str, run_id: int) -> bool:
        return id in self._pooled and self._pooled[id].run_id == run_id

    def _report(self, action: str, id: str, why: str | None = None) -> None:
        self.scheduler.log_event("keelring", {"action": action, "shuffle": id, "why": why})
        if why:
            logger.warning("Shuffle %s: %s: %s", id, action, why)
