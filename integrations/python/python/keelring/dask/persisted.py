"""Notices persisted data that comes from two runs of one task.

When a worker dies, Dask makes the lost partitions again and keeps the others. If they have a common
source, and that places rows at random, some rows are then missing and some are there twice. Dask's
scheduler numbers all runs of tasks in order, so it can tell afterwards that this may have happened.
Most sources repeat themselves, so the data is then compared with a whole new run.
"""

import graphlib
import math
import pickle
from collections import defaultdict
from collections.abc import Iterable, Iterator
from typing import Any

from dask.task_spec import Alias, GraphNode, Task
from distributed import SchedulerPlugin
from distributed.protocol.pickle import dumps
from distributed.shuffle._core import P2PBarrierTask


class Departures(SchedulerPlugin):  # type: ignore[misc]
    """Remembers what workers have taken along, for longer than the scheduler's logs do."""

    name = "keelring-departures"

    def __init__(self, scheduler: Any) -> None:
        # Dropped keys stay, since one data frame may be persisted anew beside an older sibling.
        self.lost: set[Any] = set()
        logged = set()
        # A departure is among the last 1,000 events of all, and for an hour in its worker's log.
        for topic, events in scheduler.get_events().items():
            for event in (event for _, event in events if _is_departure(event)):
                logged.add((event.get("worker", topic), event.get("stimulus_id")))
                self.log_event(topic, event)
        # A worker that the logs have forgotten may have taken anything along.
        self.are_unknown = len(logged) < scheduler._workers_removed_total

    def log_event(self, topic: str, msg: Any) -> None:
        if _is_departure(msg):
            self.lost.update(msg["lost-computed-tasks"])


def _is_departure(event: Any) -> bool:
    return isinstance(event, dict) and "lost-computed-tasks" in event


def suspects(client: Any, map_tasks: list[Any]) -> tuple[dict[Any, Any], list[Any]] | None:
    """The graph and the keys of such persisted data of these tasks as may be a mix, if any."""
    nodes = map_tasks[0].dask
    graph = {key: node for key, node in nodes.items() if isinstance(node, GraphNode)}
    keys = list({key for node in graph.values() for key in node.dependencies if key not in graph})
    if not (keys := keys and client.run_on_scheduler(_mixed, keys)):
        return None
    graph = pickle.loads(client.run_on_scheduler(_graph, keys))
    return graph, [key for key in keys if key in graph]


def _graph(keys: list[Any], dask_scheduler: Any) -> bytes:
    tasks = _uses(dask_scheduler.tasks[key] for key in keys if key in dask_scheduler.tasks)
    graph = {task.key: task.run_spec for task in tasks if isinstance(task.run_spec, Task | Alias)}
    return bytes(dumps(graph))


def _mixed(keys: list[Any], dask_scheduler: Any) -> list[Any]:
    """The keys that come from a task of two runs. The others need not be repeatable."""
    held = [dask_scheduler.tasks[key] for key in keys if key in dask_scheduler.tasks]
    uses = _uses(held)
    pending = _run_twice(held, uses, dask_scheduler)
    reached = set(pending)
    while pending:
        pending += (new := {it for it in pending.pop().dependents if it in uses} - reached)
        reached |= new
    return [task.key for task in held if task in reached]


def _run_twice(held: list[Any], uses: dict[Any, Any], scheduler: Any) -> list[Any]:
    departures = scheduler.plugins[Departures.name]
    # Only a task's latest run has a number, so two uses before that may have seen two runs.
    again = [task for task, first, run, last in _computed(uses) if first < min(run, last)]
    if departures.are_unknown or any(task.key in departures.lost for task in uses):
        return again
    # Dask starts a peer-to-peer shuffle again when a worker leaves, even if it takes nothing along.
    has_shuffle = any(isinstance(task.run_spec, P2PBarrierTask) for task in again)
    if has_shuffle and scheduler._workers_removed_total:
        return again
    # Without a loss, two data frames may have been persisted apart.
    frames = defaultdict(list)
    for task in held:
        frames[task.group.name].append(task)
    spans = (span for frame in frames.values() for span in _computed(_uses(frame)))
    return [task for task, first, run, last in spans if first < run <= last]


def _uses(held: Iterable[Any]) -> dict[Any, tuple[float, float]]:
    """For each task behind the data, the first and the last run that has taken its result there."""
    uses = dict.fromkeys(held, (math.inf, math.inf))
    order, pending, seen = graphlib.TopologicalSorter[Any](), list(uses), set(uses)
    while pending:
        task = pending.pop()
        order.add(task, *task.dependencies)
        pending += (new := task.dependencies - seen)
        seen |= new
    for task in reversed(list(order.static_order())):
        first, last = (min(use, _run(task)) for use in uses[task])
        for source in task.dependencies:
            known = uses.get(source, (first, last))
            uses[source] = min(first, known[0]), max(last, known[1])
    return uses


def _computed(uses: dict[Any, tuple[float, float]]) -> Iterator[tuple[Any, float, float, float]]:
    """Each task that is not data or an alias, with its first use, latest run and last use."""
    for task, (first, last) in uses.items():
        if isinstance(task.run_spec, Task):
            yield task, first, _run(task), last


def _run(task: Any) -> float:
    """The number of the task's latest run, which may be yet to come."""
    is_done = task.state in ("memory", "released") and task.run_id is not None
    return task.run_id if is_done else math.inf
