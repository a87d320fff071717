"""What the scheduler's graph says about where results come from."""

from collections.abc import Callable, Iterable
from typing import TypeVar

from distributed import Scheduler
from distributed.scheduler import TaskState
from distributed.shuffle._core import id_from_key

# The plug-in keeps a result as if a client of this name had a future for it.
KEEPER = "keelring-shuffle"

_Node = TypeVar("_Node")


def behind(tasks: Iterable[TaskState]) -> set[TaskState]:
    """The tasks and their inputs, back to the results for which a user has a future."""
    return reach(tasks, lambda task: () if is_persisted(task) else task.dependencies)


def needed_for(tasks: Iterable[TaskState]) -> set[TaskState]:
    """The tasks and their inputs, back to those that have a result or are already under way."""
    return reach(tasks, lambda at: at.dependencies if at.state in ("released", "erred") else ())


def open_barriers(scheduler: Scheduler) -> set[TaskState]:
    """The barriers of all shuffles that have outputs yet to be read."""
    return {at for key, at in scheduler.tasks.items() if id_from_key(key) and at.waiters}


def behind_shuffles(scheduler: Scheduler) -> set[TaskState]:
    return behind(open_barriers(scheduler))


def is_persisted(task: TaskState) -> bool:
    return task.state == "memory" and has_future(task)


def has_future(task: TaskState) -> bool:
    return any(at.client_key != KEEPER for at in task.who_wants or ())


def is_only_kept(task: TaskState) -> bool:
    """Whether this result exists only because the plug-in keeps it."""
    wanters = [at.client_key for at in task.who_wants or ()]
    return task.state == "memory" and not task.waiters and wanters == [KEEPER]


def reach(nodes: Iterable[_Node], step: Callable[[_Node], Iterable[_Node]]) -> set[_Node]:
    found = set(nodes)
    stack = list(found)
    while stack:
        new = set(step(stack.pop())) - found
        found |= new
        stack += new
    return found
