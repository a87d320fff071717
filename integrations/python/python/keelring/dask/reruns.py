"""Notices when the map tasks of one stage may have seen different runs of their input.

Dask computes a task again when its result dies with a worker, and the second run may put rows
elsewhere than the first. That is harmless if only one task takes the result. Otherwise those that
have finished have rows of the first run and the others of the second, so some rows are lost and
some come twice, even if they all end in one map task.

Dask's own shuffle is such shared work too, so its map tasks check that they repeat themselves.
"""

import contextlib
import functools
import hashlib
import io
import pickle
import uuid
from collections.abc import Callable, Iterable, Mapping
from typing import Any

import dask.dataframe as dd
import distributed
import pandas as pd
from dask._task_spec import convert_legacy_graph
from dask.core import get_dependencies
from dask.dataframe.dask_expr import new_collection
from dask.dataframe.dask_expr._expr import Fused
from dask.delayed import Delayed
from dask.task_spec import DataNode, Task, TaskRef
from distributed.utils import sync

from keelring.dask import isolating, persisted

_MAY_BE_MIXED = (
    "a worker was lost while the pool could not take the rows, so rows may be missing; "
    "call `shuffle` or `merge` again"
)
_MIXED = (
    "some partitions of a persisted input were computed again and others were not, as after the "
    "loss of a worker, so rows may be missing; drop the persisted data frame and persist it anew"
    ", together with any other that has the same source"
)


def in_one_graph(
    client: Any, steps: Iterable[tuple[Any, Callable[[Any], Any]]], meta: Any = None
) -> list[Any]:
    """Returns delayed tasks that apply each function to the partitions of its data frame.

    Each function's result is like `meta`, by default a series of bytes. If Dask planned the data
    frames one by one, it would compute a source that they share once for each, and the two runs
    might differ.
    """
    options = dict(meta=pd.Series([], dtype="uint8") if meta is None else meta)
    options.update(enforce_metadata=False)
    sides = [_unfused(frame).map_partitions(step, **options) for frame, step in steps]
    sides = [side.clear_divisions() for side in sides]
    # Dask would otherwise divide a sorted side inside `concat`, under a lock its scheduler needs.
    for side in sides:
        with contextlib.suppress(Exception):  # Dask can plan some sides only together.
            side.optimize()
    stacked = dd.concat(sides, ignore_unknown_divisions=True).to_delayed()
    # A persisted partition has the key of the task that made it, and that task may be here too.
    # Or the graph has only a future's key, and would not keep its data alive.
    found = [_futures(client, side) for side in sides]
    held = [given for given, _ in found]
    nodes = dict(stacked[0].dask) | {key: it for own in held for key, it in own.items()}
    graph = convert_legacy_graph(nodes)
    # `concat` adds an alias of each task, which would wait its turn and delay the result.
    keys = [getattr(graph[task.key], "target", task.key) for task in stacked]
    if whole := isolating.whole_runs(graph, keys, [it for _, own in found for it in own]):
        for own, (_, computed) in zip(held, found, strict=True):
            own |= {key: distributed.Future(key, client) for it in computed for key in it & whole}
            nodes |= own
        graph = convert_legacy_graph(nodes)
    futures = {key: node for key, node in nodes.items() if isinstance(node, distributed.Future)}
    for side, own, outputs in zip(sides, held, isolating.by_side(keys), strict=False):
        foreign = futures.keys() - own.keys()
        if foreign and not foreign.isdisjoint(isolating.needed_by(graph, outputs)):
            lazy = _lazy_tasks(side, stacked[0].dask, own)
            isolating.keep_one_run(graph, outputs, keys, lazy, foreign)
    isolating.copy_shared_results(graph, keys)
    if share_work([Delayed(key, graph) for key in keys]):
        graph, keys = isolating.renamed(graph, keys)
    graph |= futures
    return [Delayed(key, graph) for key in keys]


def _unfused(frame: Any) -> Any:
    """Takes apart the steps that `optimize` has fused, since Dask cannot plan those again."""
    plan = frame.expr
    while (fused := next(plan.find_operations(Fused), None)) is not None:
        plan = plan.substitute(fused, fused.exprs[0])
    return frame if plan is frame.expr else new_collection(plan)


def _lazy_tasks(side: Any, joint: Any, own: dict[Any, Any]) -> Any:
    """A side's tasks, with those that another side's futures have displaced in the joint graph."""
    nodes = list(dict(joint).items())
    with contextlib.suppress(Exception):  # Dask can plan some sides only together.
        nodes[:0] = dict(side.optimize().dask).items()
    tasks = {key: it for key, it in nodes if not (key in own or isinstance(it, distributed.Future))}
    return convert_legacy_graph(tasks, {key for key, _ in nodes})


def _futures(client: Any, frame: Any) -> tuple[dict[Any, Any], list[set[Any]]]:
    """The futures of the sources, and the keys of each delayed source that may be persisted.

    In the graph of all steps, a task can take a future's place.
    """
    given, computed, behind_lazy = dict[Any, Any](), [], set()
    for source in (step for step in frame.expr.walk() if not step.dependencies()):
        parts = [it for it in source.operands if isinstance(it, Delayed)]
        # Many delayed partitions may have one large graph.
        graphs = [it for it in source.operands if isinstance(it, Mapping)]
        graphs += {id(part.dask): part.dask for part in parts}.values()
        layers = {id(it): it for one in graphs for it in getattr(one, "layers", {0: one}).values()}
        nodes = [*source.operands, *(node for it in layers.values() for node in it.values())]
        given |= {node.key: node for node in nodes if isinstance(node, distributed.Future)}
        # For persisted partitions, `from_delayed` gives the lazy ones' plan if that still exists.
        states = (client.futures.get(part.key) for part in parts)
        behind = {key for it in layers.values() for key in it} - {part.key for part in parts}
        if all(state and state.status in ("pending", "finished", "lost") for state in states):
            computed.append(({part.key for part in parts}, behind))
        else:
            behind_lazy |= behind
    # Partitions whose siblings will come from a new run must come from that run too.
    return given, [keys for keys, behind in computed if keys and behind.isdisjoint(behind_lazy)]


def share_work(map_tasks: list[Any]) -> bool:
    """Whether these delayed tasks may take one task's result twice, as they do behind a shuffle."""
    graphs: dict[int, Any] = {id(task.dask): task.dask for task in map_tasks}
    graph = {key: node for each in graphs.values() for key, node in each.items()}
    taken, keys = set(), [task.key for task in map_tasks]
    while keys:
        key = keys.pop()
        # The graph does not tell where persisted data has come from.
        if key not in graph or isinstance(graph[key], distributed.Future):
            return True
        if isinstance(graph[key], DataNode):
            continue
        if key in taken:
            return True
        taken.add(key)
        keys += get_dependencies(graph, key)
    return False


def count(client: Any) -> int:
    """A number that rises whenever a worker leaves the cluster and takes some work along."""
    return int(client.run_on_scheduler(_count))


def guarded(combine: Callable[..., Any], frames: list[Any], client: Any) -> Callable[..., Any]:
    """Makes the last step of Dask's own shuffle raise if the data frames may have been mixed.

    That shuffle is lazy, so the driver cannot start it again.
    """
    losses = count(client)
    steps = [(frame, functools.partial(_stand_in, side)) for side, frame in enumerate(frames)]
    if not share_work(map_tasks := in_one_graph(client, steps)):
        return combine
    check_persisted(client, map_tasks)
    return functools.partial(_unless_lost, losses, combine)


def check_persisted(client: Any, map_tasks: list[Any]) -> None:
    """Raises if these tasks' persisted data may be a mix of two runs, and a new run differs."""
    if not (suspects := persisted.suspects(client, map_tasks)):
        return
    for _ in range(4):
        losses, (graph, new) = count(client), isolating.renamed(*suspects)
        name, keys = f"keelring-digest-{uuid.uuid4().hex}", [*suspects[1], *new]
        tasks = [Task((name, at), _digest, TaskRef(key)) for at, key in enumerate(keys)]
        digests = client.get(graph | {it.key: it for it in tasks}, [it.key for it in tasks])
        if losses == count(client):  # Otherwise the new run may be a mix too.
            if digests[: len(new)] == digests[len(new) :]:
                return
            break
    raise RuntimeError(_MIXED)


def check_repeated(side: int, rows: Any) -> None:
    """Raises if the current task had other rows before a worker left. Call `guarded` first."""
    if worker := _worker():
        task = dict(key=worker.get_current_task(), side=side, digest=_digest(rows))
        if not sync(worker.loop, worker.scheduler.keelring_repeats, **task):
            raise RuntimeError(_MAY_BE_MIXED)


def _digest(rows: Any) -> str:
    """The order of the rows does not count, because it moves no row to another partition."""
    with contextlib.suppress(Exception):  # pandas cannot hash every dtype, and fails in many ways.
        return str(pd.util.hash_pandas_object(rows).to_numpy().sum())
    with contextlib.suppress(Exception):
        cells = rows.apply(_hashable) if rows.ndim == 2 else _hashable(rows)
        return str(pd.util.hash_pandas_object(cells).to_numpy().sum())
    return hashlib.sha256(pickle.dumps(rows)).hexdigest()


def _hashable(column: Any) -> Any:
    return column.map(_cell_digest) if column.dtype == object else column


def _cell_digest(value: Any) -> str:
    pickler = pickle.Pickler(file := io.BytesIO())
    pickler.fast = True  # A pickle otherwise depends on which equal objects are the same object.
    pickler.dump(value)
    return hashlib.sha256(file.getvalue()).hexdigest()


def _worker() -> Any:
    try:
        return distributed.get_worker()
    except ValueError:  # One of Dask's local schedulers runs each task only once.
        return None


def _stand_in(side: int, rows: Any) -> Any:
    return pd.Series([side], dtype="uint8")


def _unless_lost(losses: int, combine: Callable[..., Any], *sides: Any) -> Any:
    worker = _worker()
    if worker and sync(worker.loop, worker.scheduler.keelring_losses) != losses:
        raise RuntimeError(_MAY_BE_MIXED)
    return combine(*sides)


def _count(dask_scheduler: Any) -> int:
    if _Losses.name not in dask_scheduler.plugins:
        dask_scheduler.add_plugin(persisted.Departures(dask_scheduler))
        dask_scheduler.add_plugin(plugin := _Losses())
        dask_scheduler.handlers["keelring_losses"] = lambda: plugin.count
        dask_scheduler.handlers["keelring_repeats"] = plugin.repeats
    return int(dask_scheduler.plugins[_Losses.name].count)


class _Losses(distributed.SchedulerPlugin):  # type: ignore[misc]
    """The scheduler first takes a leaving worker's tasks back, and then tells its plugins."""

    name = "keelring-losses"
    count = 0
    last_cause: str | None = None

    def __init__(self) -> None:
        self.departures = 0
        # For each task and side, the departures and the digest of the rows at its last run.
        self.runs: dict[Any, dict[int, tuple[int, str]]] = {}

    def repeats(self, key: Any, side: int, digest: str) -> bool:
        """Notes a task's run, unless a worker has left since an earlier run that differed."""
        runs, this = self.runs.setdefault(key, {}), (self.departures, digest)
        departures, earlier = runs.get(side, this)
        if departures != self.departures and earlier != digest:
            return False
        runs[side] = this
        return True

    def transition(self, key: Any, start: str, end: str, *, stimulus_id: str, **_: Any) -> None:
        self.last_cause = stimulus_id
        if end == "forgotten":
            self.runs.pop(key, None)

    def remove_worker(self, scheduler: Any, worker: str, *, stimulus_id: str, **_: Any) -> None:
        self.departures += 1
        self.count += stimulus_id == self.last_cause
