"""The inputs that the scheduler keeps for a restart, since nothing could compute them again.

Just when Dask would forget such an input, it gets a private name instead. So do the finished tasks
that Dask would forget with it. The old names are free at the same moment as without the plug-in,
and whatever later takes one of them has nothing to do with the kept input.
"""

import time
from collections.abc import Iterable, Mapping
from typing import Any

from dask.typing import Key
from distributed import Scheduler
from distributed.scheduler import RecsMsgs, TaskState
from distributed.shuffle._core import id_from_key

from keelring.dask import lineage, renames
from keelring.dask.lineage import KEEPER


def let_go(scheduler: Scheduler, keys: Iterable[Key]) -> None:
    if (keys := list(keys)) and KEEPER in scheduler.clients:
        scheduler.client_releases_keys(keys, KEEPER)


class KeptInputs:
    def __init__(self, scheduler: Scheduler) -> None:
        self._scheduler = scheduler
        self._barriers: set[TaskState] = set()
        # The barriers, and all tasks that they come from.
        self._feeders: set[TaskState] = set()
        # The results that only a lingering shuffle could give again, since its inputs are gone.
        self._stranded: set[TaskState] = set()
        self._kept: set[TaskState] = set()
        # The transitions that a stimulus has yet to make may still have a task's old name.
        self._new_names: dict[tuple[str, Key], Key] = {}
        self._is_in_transition = False
        self._transition, scheduler._transition = scheduler._transition, self._intercept
        # This is Dask's first look at the tasks that it knows, when a new graph has come.
        self._find_lost = scheduler._find_lost_dependencies
        scheduler._find_lost_dependencies = self._make_way

    def watch(self, barriers: Iterable[TaskState]) -> None:
        if new := set(barriers):
            self._barriers |= new
            self._feeders |= lineage.reach(new, lambda task: task.dependencies - self._feeders)
            self._find_stranded()

    def allow_drop(self, results: set[TaskState]) -> None:
        """These results are outdated, and must be computed again."""
        self._stranded -= results

    def forget(self, task: TaskState) -> None:
        for tasks in self._barriers, self._feeders, self._stranded, self._kept:
            tasks.discard(task)

    def clear(self) -> None:
        for tasks in self._barriers, self._feeders, self._stranded, self._kept:
            tasks.clear()

    def release_spent(self) -> None:
        self._new_names.clear()
        if idle := {task for task in self._kept if not task.waiters}:
            spent = idle - lineage.behind(each for each in self._barriers if each.waiters)
            self._kept -= spent
            let_go(self._scheduler, (task.key for task in spent))
            self._find_stranded()

    def _find_stranded(self) -> None:
        cut = [at for at in self._barriers if at.has_lost_dependencies and _is_dropped(at)]
        spent = lineage.reach(cut, lambda task: filter(_is_released, task.dependents))
        self._stranded = {at for task in spent for at in task.dependents} - spent

    def _intercept(self, key: Key, finish: str, stimulus_id: str, **details: Any) -> RecsMsgs:
        """Stands in for each of Dask's transitions, but not for the halves of one."""
        if self._is_in_transition:
            return self._transition(key, finish, stimulus_id, **details)
        if key not in self._scheduler.tasks:
            key = self._new_names.get((stimulus_id, key), key)
        task = self._scheduler.tasks.get(key)
        is_spent = finish == "released" and task and task.who_has and not task.who_wants
        if is_spent and self._must_keep(task):
            # In a restart, Dask also drops results for which a task has begun to wait again.
            return {}, {}, {} if task.waiters else self._keep(task, stimulus_id)
        self._is_in_transition = True
        try:
            outcome = self._transition(key, finish, stimulus_id, **details)
        finally:
            self._is_in_transition = False
        if is_spent and renames.has_renamed_input(task) and _may_rename(task):
            self._rename_from(task, stimulus_id)
        return outcome

    def _must_keep(self, task: TaskState) -> bool:
        """This errs towards keeping, since `release_spent` soon takes a closer look."""
        return (
            (not task.run_spec or task.has_lost_dependencies or task in self._stranded)
            and task in self._feeders
            and not (task.actor or renames.is_private(task) or _is_named_by_shuffle(task))
            and any(barrier.waiters for barrier in self._barriers)
        )

    def _keep(self, task: TaskState, stimulus_id: str) -> dict[str, list[dict[str, Any]]]:
        old = task.key
        self._rename_from(task, stimulus_id)
        self._kept.add(task)
        self._scheduler.client_desires_keys([task.key], KEEPER)
        return renames.orders(task, old, stimulus_id)

    def _rename_from(self, first: TaskState, stimulus_id: str) -> None:
        for task in lineage.reach([first], lambda task: filter(_may_rename, task.dependents)):
            old = task.key
            renames.rename(self._scheduler, task)
            self._new_names[stimulus_id, old] = task.key

    def _make_way(self, graph: Mapping[Key, Any], keys: set[Key]) -> Any:
        """Frees the names that a new graph needs, and that only the plug-in still has a use for."""
        scheduler, stimulus_id = self._scheduler, f"keelring-make-way-{time.time()}"
        if (self._barriers or self._kept) and not scheduler.tasks.keys().isdisjoint(graph):
            stale = self._stale(graph, keys)
            for task in filter(_may_rename, stale):
                renames.rename(scheduler, task)
            # A shuffle cannot change its name, so it is forgotten after all.
            barriers = [task.key for task in stale if id_from_key(task.key)]
            for key in barriers:
                scheduler.tasks[key].has_lost_dependencies = True
            let_go(scheduler, barriers)
            scheduler.transitions(dict.fromkeys(barriers, "forgotten"), stimulus_id)
        return self._find_lost(graph, keys)

    def _stale(self, graph: Mapping[Key, Any], keys: set[Key]) -> set[TaskState]:
        """The finished tasks that the graph would run again, with inputs that are not its own."""
        tasks = self._scheduler.tasks

        def inputs(key: Key) -> Iterable[Key]:
            new = graph[key].dependencies if key in graph else ()
            if not (task := tasks.get(key)):
                return new
            return [*new, *(at.key for at in task.dependencies)] if _is_dropped(task) else ()

        known = set(filter(None, map(tasks.get, lineage.reach(keys, inputs))))
        if not (dropped := set(filter(_is_dropped, known))):
            return set()
        origins = {task for task in dropped if task.has_lost_dependencies}
        origins.update(filter(renames.is_private, known))
        # Dask would also have forgotten the other inputs of the tasks after a kept one.
        after = lineage.reach(self._kept, lambda task: filter(_is_dropped, task.dependents))
        beside = lineage.reach(after, lambda task: filter(_is_dropped, task.dependencies)) - after
        for task in filter(_may_rename, beside & dropped):
            if graph.get(task.key, task.run_spec) != task.run_spec:
                origins.add(task)
        return lineage.reach(origins, lambda task: task.dependents & dropped)


def _is_released(task: TaskState) -> bool:
    return bool(task.state == "released")


def _is_dropped(task: TaskState) -> bool:
    """Whether Dask by itself would have no result for this task, and not be making one."""
    return _is_released(task) or lineage.is_only_kept(task)


def _is_named_by_shuffle(task: TaskState) -> bool:
    """Whether this is a barrier or a transfer."""
    return any(id_from_key(each.key) for each in (task, *task.dependents))


def _may_rename(task: TaskState) -> bool:
    is_idle = _is_released(task) and not task.who_wants and not task.waiters
    return is_idle and not renames.is_private(task) and not _is_named_by_shuffle(task)
