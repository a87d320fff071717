"""A task's second run may give other rows, and an answer with rows of both runs is wrong.

Two rules keep the runs apart. Both begin with the runs that a fault replaces, and reach only what
came of those very runs. So they never touch a job that has read the same source for itself.

1. A rerun for a shuffle that has finished before is checked at its barrier. If each input has its
   old digest, it is as if nothing had run again. If not, all that came of earlier runs is dropped,
   and where that cannot be done, the barrier fails.
2. A rerun that reaches a future past no such barrier cannot be checked. What other inputs of
   shuffles have of the old run is dropped at once. They then run again too, under the first rule.
"""

from collections.abc import Iterable

from distributed import Scheduler
from distributed.scheduler import TaskState
from distributed.shuffle._core import id_from_key

from keelring.dask import lineage
from keelring.dask.history import History, Run


def take_back(
    scheduler: Scheduler, history: History, old: Iterable[Run], *, is_pools_fault: bool
) -> set[TaskState] | None:
    """Rule 1: the results to drop, since some inputs gave other rows. None if it is too late.

    After a worker's death, Dask itself replaces rows that the program may have read.
    """
    heirs: set[Run] = set()
    doubted = set(old)
    while doubted:
        runs = lineage.reach(doubted, lambda run: (*run.replaced, *history.gone_inputs(run)))
        found = history.heirs(runs) - heirs
        heirs |= found
        # What is dropped runs again with no digest to check it, and so do its other inputs.
        doubted = {run for run in found if not (history.stands(run) and history.is_checked(run))}
        doubted |= history.sent_with(found)
    tasks = {run.task for run in heirs if history.stands(run)}
    if (
        any(run.escapes or (is_pools_fault and run.is_shown) for run in heirs)
        or not tasks <= lineage.behind_shuffles(scheduler)
        or any(_is_output(task) or not _may_drop(task) for task in tasks)
    ):
        return None
    history.discard(heirs)
    return {task for task in tasks if task.state == "memory"}


def outdated(scheduler: Scheduler, history: History, replaced: Iterable[Run]) -> set[TaskState]:
    """Rule 2: the results to drop, since a fault has replaced these runs."""

    def unchecked_inputs(task: TaskState) -> Iterable[TaskState]:
        return () if history.can_check(task) else filter(_is_pending, task.dependencies)

    def passes(run: Run) -> bool:
        return not history.is_checked(run) and (not history.stands(run) or _may_drop(run.task))

    later = lineage.reach(lineage.open_barriers(scheduler), lambda task: task.dependents)
    wanted = filter(lineage.has_future, filter(_is_pending, later))
    unchecked = lineage.reach(wanted, unchecked_inputs)
    doubted = (run for run in replaced if run.task in unchecked and not history.is_checked(run))
    old = lineage.reach(doubted, history.gone_inputs)
    tasks = {run.task for run in history.heirs(old, passes) if history.stands(run)}
    inputs = tasks & lineage.behind_shuffles(scheduler)
    return {task for task in inputs if task.state == "memory" and _may_drop(task)}


def _is_output(task: TaskState) -> bool:
    return any(id_from_key(each.key) for each in task.dependencies)


def _is_pending(task: TaskState) -> bool:
    return task.state in ("waiting", "queued", "no-worker", "processing")


def _may_drop(task: TaskState) -> bool:
    is_stuck = task.state == "erred" or task.has_lost_dependencies or task.actor
    return not is_stuck and not lineage.is_persisted(task)
