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
from distributed.protocol.pickle import dumps


def suspects(client: Any, map_tasks: list[Any]) -> tuple[dict[Any, Any], list[Any]] | None:
    """The graph and the keys of the persisted data that these tasks read, if it may be a mix."""
    nodes = map_tasks[0].dask
    graph = {key: node for key, node in nodes.items() if isinstance(node, GraphNode)}
    keys = list({key for node in graph.values() for key in node.dependencies if key not in graph})
    if not (keys and client.run_on_scheduler(_is_mixed, keys)):
        return None
    graph = pickle.loads(client.run_on_scheduler(_graph, keys))
    return graph, [key for key in keys if key in graph]


def _graph(keys: list[Any], dask_scheduler: Any) -> bytes:
    tasks = _uses(dask_scheduler.tasks[key] for key in keys if key in dask_scheduler.tasks)
    graph = {task.key: task.run_spec for task in tasks if isinstance(task.run_spec, Task | Alias)}
    return bytes(dumps(graph))


def _is_mixed(keys: list[Any], dask_scheduler: Any) -> bool:
    held = [dask_scheduler.tasks[key] for key in keys if key in dask_scheduler.tasks]
    events = [event for _, event in dask_scheduler.get_events("all") if isinstance(event, dict)]
    lost = {key for event in events for key in event.get("lost-computed-tasks", ())}
    uses = _uses(held)
    # The log is short, and a worker that it has forgotten may have taken anything along.
    logged = sum(event.get("action") == "remove-worker" for event in events)
    if logged < dask_scheduler._workers_removed_total or any(task.key in lost for task in uses):
        # Only a task's latest run has a number, so two uses before that may have seen two runs.
        return any(first < min(run, last) for first, run, last in _computed(uses))
    # Without a loss, two data frames may have been persisted apart.
    frames = defaultdict(list)
    for task in held:
        frames[task.group.name].append(task)
    spans = (span for frame in frames.values() for span in _computed(_uses(frame)))
    return any(first < run <= last for first, run, last in spans)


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


def _computed(uses: dict[Any, tuple[float, float]]) -> Iterator[tuple[float, float, float]]:
    """The first use, the latest run and the last use of each task that is not data or an alias."""
    for task, (first, last) in uses.items():
        if isinstance(task.run_spec, Task):
            yield first, _run(task), last


def _run(task: Any) -> float:
    """The number of the task's latest run, which may be yet to come."""
    is_done = task.state in ("memory", "released") and task.run_id is not None
    return task.run_id if is_done else math.inf
