"""What the scheduler's graph says about where results have come from."""

from collections.abc import Callable, Container, Iterable, Mapping

from dask.typing import Key
from distributed import Scheduler
from distributed.scheduler import TaskState
from distributed.shuffle._core import id_from_key

# The plug-in keeps a result as if a client of this name had a future for it.
KEEPER = "keelring-shuffle"


def after(task: TaskState) -> set[TaskState]:
    """The task, and all that is computed from it."""
    return _reach([task], lambda each: each.dependents)


def behind(tasks: Iterable[TaskState]) -> set[TaskState]:
    """The tasks and their inputs, back to the results for which a user has a future."""
    return _reach(tasks, lambda task: () if _is_persisted(task) else task.dependencies)


def needed_for(tasks: Iterable[TaskState]) -> set[TaskState]:
    """The tasks and their inputs, back to those that have a result or are already under way."""
    return _reach(tasks, lambda at: at.dependencies if at.state in ("released", "erred") else ())


def behind_shuffles(scheduler: Scheduler) -> set[TaskState]:
    """The same for the barriers of all shuffles that have outputs yet to be read."""
    return behind(_open_barriers(scheduler))


def outdated(
    scheduler: Scheduler, checked: Container[str], graphs: Mapping[Key, object]
) -> set[TaskState]:
    """The results behind shuffles that came from an earlier run of a task which will run again.

    A second run may give other rows, and a shuffle that took some of each would lose or repeat
    rows. Dask itself keeps such results, as when a source is read again for one side of a join.
    The `checked` shuffles give the same rows again or fail, so they outdate nothing.
    Nor does a task that runs again only for another job, since its two runs never meet.
    For each barrier, `graphs` stands for the last graph that had it.
    """
    found: set[TaskState] = set()
    every = _open_barriers(scheduler)
    # Unfinished shuffles have given nothing out, so it is safe to take them all for one job too.
    unfinished = set(filter(_is_pending, every))
    for barriers, job in *_jobs(every, graphs), (unfinished, unfinished):
        inputs = {task for task in behind(barriers) if id_from_key(task.key) not in checked}
        pending = _reach(filter(_is_pending, job), lambda at: filter(_is_pending, at.dependencies))
        found |= _results_of(pending & inputs, inputs)
    return found


def _results_of(tasks: set[TaskState], among: set[TaskState]) -> set[TaskState]:
    later = _reach(tasks, lambda task: filter(_may_drop, task.dependents & among))
    return {task for task in later if task.state == "memory"}


def _open_barriers(scheduler: Scheduler) -> set[TaskState]:
    return {at for key, at in scheduler.tasks.items() if id_from_key(key) and at.waiters}


def _jobs(
    barriers: set[TaskState], graphs: Mapping[Key, object]
) -> list[tuple[set[TaskState], set[TaskState]]]:
    """The barriers that share a graph or a result, with what follows them up to users' futures."""
    jobs: list[set[TaskState]] = []
    for barrier in barriers:
        job = _reach([barrier], lambda task: () if _is_wanted(task) else task.dependents)
        job |= {other for other in barriers if graphs.get(other.key) is graphs.get(barrier.key)}
        job.update(*[other for other in jobs if other & job])
        jobs = [other for other in jobs if not other & job] + [job]
    return [(barriers & job, job) for job in jobs]


def _is_pending(task: TaskState) -> bool:
    return task.state in ("waiting", "queued", "no-worker", "processing")


def may_repeat(task: TaskState) -> bool:
    return not (task.state == "erred" or task.has_lost_dependencies or task.actor)


def _may_drop(task: TaskState) -> bool:
    return may_repeat(task) and not _is_persisted(task)


def _is_persisted(task: TaskState) -> bool:
    return task.state == "memory" and _is_wanted(task)


def _is_wanted(task: TaskState) -> bool:
    return any(at.client_key != KEEPER for at in task.who_wants or ())


def _reach(
    tasks: Iterable[TaskState], step: Callable[[TaskState], Iterable[TaskState]]
) -> set[TaskState]:
    found = set(tasks)
    stack = list(found)
    while stack:
        new = set(step(stack.pop())) - found
        found |= new
        stack += new
    return found
