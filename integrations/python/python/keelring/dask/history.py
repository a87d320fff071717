"""Which run of which task each result came from. The scheduler's graph has only the tasks."""

import dataclasses
from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping

from dask.typing import Key
from distributed.scheduler import TaskState
from distributed.shuffle._core import id_from_key

from keelring.dask.lineage import has_future, is_persisted, reach

# A transfer task's metadata has its shuffle's id and its input's digest under this name.
INPUT = "keelring-input"


@dataclasses.dataclass(eq=False, slots=True, repr=False)
class Run:
    """One run of a task, and the runs whose results it took."""

    task: TaskState
    inputs: tuple["Run", ...]
    # The task's runs that faults have replaced. All runs for one job share this list.
    replaced: list["Run"]
    has_ended: bool = False
    # The runs that took this one's result and are no longer on record. Nothing can undo those.
    escapes: int = 0
    # Whether a user has had a future for the result, and so may have read it.
    is_shown: bool = False


class History:
    """Follows the scheduler's transitions."""

    def __init__(self) -> None:
        # A task that is to run again has no entry until it does.
        self._last: dict[TaskState, Run] = {}
        self._replaced: list[Run] = []
        self._series: dict[TaskState, list[Run]] = {}
        # For each shuffle, the runs of its transfer tasks with their digests, and of its barrier.
        self._digests: dict[str, dict[Run, bytes]] = {}
        self._barriers: dict[str, set[Run]] = {}

    def note(self, task: TaskState, state: str) -> None:
        if state == "forgotten":
            self.forget(id_from_key(task.key))
            self.close(task)
        elif state == "processing":
            inputs = (self._last.get(each) for each in task.dependencies)
            series = self._series.setdefault(task, [])
            self._last[task] = Run(task, tuple(filter(None, inputs)), series)
        elif not (run := self._last.get(task)):
            return
        elif state in ("memory", "erred"):
            run.has_ended = True
            if state == "memory":
                self._note_result(run)
                self.note_future(task)
        elif not run.has_ended:
            del self._last[task]
        elif state == "waiting":
            self._replaced.append(self._last.pop(task))
            run.replaced.append(run)
        elif state == "released" and has_future(task):
            run.is_shown = False  # Dask has lost the result, and gives that future the next one.

    def note_future(self, task: TaskState) -> None:
        if is_persisted(task) and (run := self._last.get(task)):
            run.is_shown = True

    def close(self, task: TaskState) -> None:
        """The task's last run is final. Another one would be for a new job, and not replace it."""
        self._series.pop(task, None)
        if run := self._last.pop(task, None):
            for each in run.inputs:
                each.escapes += 1

    def take_replaced(self) -> list[Run]:
        """The finished runs whose tasks a fault has made wait again, since the last call."""
        runs, self._replaced = self._replaced, []
        return runs

    def forget(self, shuffle: str) -> None:
        """The shuffle's next run need not be like any earlier one."""
        self._digests.pop(shuffle, None)
        self._barriers.pop(shuffle, None)

    def discard(self, runs: set[Run]) -> None:
        """The same for some runs of tasks."""
        for id, digests in self._digests.items():
            self._barriers.get(id, set()).difference_update(runs)
            for run in runs.intersection(digests):
                del digests[run]

    def has_digests(self, shuffle: str) -> bool:
        return shuffle in self._digests

    def can_check(self, task: TaskState) -> bool:
        """Whether this is a barrier that can compare each of its inputs with an earlier run's."""
        return bool(self._barriers.get(id_from_key(task.key)))

    def is_checked(self, run: Run) -> bool:
        """Whether this is a barrier's run with which any later one is compared.

        Another run's digests prove nothing about a run that left none, or whose are forgotten.
        """
        return run in self._barriers.get(id_from_key(run.task.key), ())

    def differing(self, shuffle: str, digests: Mapping[Key, bytes]) -> list[Run]:
        earlier = self._digests.get(shuffle, {})
        return [run for run, digest in earlier.items() if digests.get(run.task.key) != digest]

    def stands(self, run: Run) -> bool:
        """Whether no other run of its task has followed, or is about to."""
        return self._last.get(run.task) is run

    def gone_inputs(self, run: Run) -> Iterable[Run]:
        """The run's inputs, except results that are still there, or that are checked."""

        def is_gone(run: Run) -> bool:
            is_there = self.stands(run) and run.task.state == "memory"
            return not is_there and not self.is_checked(run)

        return filter(is_gone, run.inputs)

    def sent_with(self, runs: Iterable[Run]) -> set[Run]:
        """All inputs of the P2P shuffles that these runs sent rows to. Those restart as a whole."""
        takers = {task for run in runs for task in run.task.dependents}
        barriers = (at for at in takers if (id := id_from_key(at.key)) and not self.has_digests(id))
        inputs = (task for barrier in barriers for task in barrier.dependencies)
        return {run for task in inputs if (run := self._last.get(task))}

    def heirs(self, runs: Iterable[Run], passes: Callable[[Run], bool] = bool) -> set[Run]:
        """The runs and all that came of them, by way of runs that `passes` accepts."""
        takers: dict[Run, list[Run]] = defaultdict(list)
        known = set(self._last.values()).union(*self._barriers.values(), *self._digests.values())
        for run in reach(known, lambda run: run.inputs):
            for each in run.inputs:
                takers[each].append(run)
        return reach(runs, lambda run: takers[run] if passes(run) else ())

    def _note_result(self, run: Run) -> None:
        if told := (run.task.metadata or {}).pop(INPUT, None):
            shuffle, digest = told
            self._digests.setdefault(shuffle, {})[run] = digest
        elif digests := self._digests.get(shuffle := id_from_key(run.task.key)):
            if {each.task for each in run.inputs if each in digests} == run.task.dependencies:
                self._barriers.setdefault(shuffle, set()).add(run)
