"""Keeps a map stage apart from other jobs, and the two sides of a join from each other."""

import contextlib
import copy
import dataclasses
import uuid
from collections import Counter, defaultdict
from typing import Any

import pandas as pd
from dask.task_spec import Task, TaskRef
from distributed.shuffle._core import P2PBarrierTask


def renamed(graph: dict[Any, Any], outputs: list[Any]) -> tuple[dict[Any, Any], list[Any]]:
    """Gives every task a new key, and every peer-to-peer shuffle a new id.

    Dask would otherwise take the results that another job still holds, and compute the others
    from a second run of their source.
    """
    salt = uuid.uuid4().hex

    def salted(key: Any) -> Any:
        return (salted(key[0]), *key[1:]) if isinstance(key, tuple) else f"{key}-{salt}"

    keys = {key: salted(key) for key in graph}
    barriers = {key: node for key, node in graph.items() if isinstance(node, P2PBarrierTask)}
    ids = {node.spec.id: salted(node.spec.id) for node in barriers.values()}
    senders = {key for node in barriers.values() for key in node.dependencies}
    senders |= {getattr(graph[key], "target", key) for key in senders}  # Fusion leaves aliases.
    new = {}
    for key, node in graph.items():
        if key in barriers or key in senders or not node.dependencies.isdisjoint(barriers):
            node = _with_ids(node, ids)
        new[keys[key]] = node.substitute(keys, key=keys[key])
    return new, [keys[key] for key in outputs]


def _with_ids(value: Any, ids: dict[str, str]) -> Any:
    if isinstance(value, str):
        return ids.get(value, value)
    if type(value) is dict:  # Tasks that Dask has fused.
        return {key: _with_ids(each, ids) for key, each in value.items()}
    if type(value) not in (Task, P2PBarrierTask):
        return value
    options = _with_ids(value.kwargs, ids)
    if isinstance(value, P2PBarrierTask):
        options["spec"] = dataclasses.replace(value.spec, id=ids[value.spec.id])
    return type(value)(value.key, value.func, *(_with_ids(it, ids) for it in value.args), **options)


def by_side(outputs: list[Any]) -> list[list[Any]]:
    """The keys of each side's outputs have one name."""
    sides = defaultdict(list)
    for key in outputs:
        sides[key[0]].append(key)
    return list(sides.values())


def whole_runs(graph: dict[Any, Any], outputs: list[Any], sources: list[set[Any]]) -> set[Any]:
    """The keys of those `sources` whose futures would leave no task behind them to run again."""
    while keys := set[Any]().union(*sources):
        rest = {key: node for key, node in graph.items() if key not in keys}
        anew = {key for key in needed_by(rest, outputs) if isinstance(rest.get(key), Task)}
        if anew.isdisjoint(needed_by(graph, list(keys))):
            break
        sources = [it for it in sources if anew.isdisjoint(needed_by(graph, list(it)))]
    return keys


def keep_one_run(
    graph: dict[Any, Any], side: list[Any], outputs: list[Any], lazy: dict[Any, Any], held: set[Any]
) -> None:
    """Gives a side its `lazy` tasks back, if it would mix another side's futures with a new run.

    `held` has the keys of those futures, which have taken the places of tasks in `graph`.
    """
    needed = needed_by(graph, side)
    taken = [key for key in needed & held if key in lazy]
    behind = needed_by(lazy, taken)
    if not any(isinstance(graph.get(key), Task) for key in behind & needed):
        return
    name = f"keelring-anew-{uuid.uuid4().hex}"
    new = {key: (name, number) for number, key in enumerate(behind & held & lazy.keys())}
    others = needed_by(graph, list(set(outputs) - set(side)))
    for key in (needed | behind) - others | new.keys():
        if key in graph or key in lazy and key in behind:
            node, own_key = graph.get(key) or lazy[key], new.get(key, key)
            graph[own_key] = node.substitute(new, key=own_key)


def copy_shared_results(graph: dict[Any, Any], outputs: list[Any]) -> None:
    """Gives each side a copy of what it takes from a task of both.

    On one worker the sides would get the very same object, and a function may change its input.
    """
    if len(sides := by_side(outputs)) < 2:
        return
    needs = [needed_by(graph, keys) for keys in sides]
    users = Counter(key for needed in needs for key in needed)
    for needed in needs:
        own = [key for key in needed if users[key] == 1 and key in graph]
        takers = Counter(it for key in own for it in graph[key].dependencies if users[it] > 1)
        name, copies = f"keelring-copy-{uuid.uuid4().hex}", dict[Any, Any]()
        for number, (source, count) in enumerate(takers.items()):
            # Many tasks may take one large table, but those behind a barrier must stay next to it.
            if count > 1 and not isinstance(graph.get(source), P2PBarrierTask):
                graph[name, number] = Task((name, number), _for_side, TaskRef(source))
                copies[source] = Task(None, _for_task, TaskRef((name, number)))
            else:
                copies[source] = Task(None, _copied, TaskRef(source))
        for key in own:
            if taken := {it: copies[it] for it in graph[key].dependencies if it in copies}:
                graph[key] = graph[key].substitute(taken, key=key)


def needed_by(graph: dict[Any, Any], keys: list[Any]) -> set[Any]:
    """These keys, and all that they depend on."""
    needed, pending = set(keys), list(keys)
    while pending:
        if (key := pending.pop()) in graph:
            pending += (new := graph[key].dependencies - needed)
            needed |= new
    return needed


def _for_side(value: Any) -> Any:
    return value if isinstance(value, pd.DataFrame | pd.Series) else _copied(value)


def _for_task(value: Any) -> Any:
    """Each task gets a data frame of its own, but it takes too long to copy a container often."""
    return _copied(value) if isinstance(value, pd.DataFrame | pd.Series) else value


def _copied(value: Any) -> Any:
    try:
        return _copy(value)
    except RecursionError:  # A container may contain itself.
        return value


def _copy(value: Any) -> Any:
    """pandas' own copy would share the objects in the cells, such as lists."""
    if type(value) in (tuple, list):
        return type(value)(map(_copy, value))
    if type(value) is dict:
        return {key: _copy(each) for key, each in value.items()}
    if not isinstance(value, pd.DataFrame | pd.Series):
        return value
    value = value.copy()
    columns = [value] if value.ndim == 1 else (column for _, column in value.items())
    for number, column in enumerate(columns):
        if column.dtype == object and pd.api.types.infer_dtype(column).startswith("mixed"):
            with contextlib.suppress(Exception):  # Some objects, such as locks, cannot be copied.
                place = slice(None) if value.ndim == 1 else (slice(None), number)
                value.iloc[place] = copy.deepcopy(column.to_numpy())
    return value
