"""Sends the blocks through Dask's own shuffle, when the pool cannot take them.

Each row goes to the same partition as through the pool. Dask's own hash would not do that, and
parts some keys that pandas matches, such as equal times in different units.
"""

import functools
import pickle
import uuid
import weakref
from collections.abc import Callable, Hashable, Sequence
from typing import Any

import dask.dataframe as dd
import pandas as pd
from dask.dataframe.dispatch import concat
from dask.dataframe.utils import make_meta, strip_unknown_categories
from dask.utils import get_default_shuffle_method

from keelring.dask import partitioning, reruns


def shuffle(
    client: Any,
    sides: Sequence[tuple[Any, list[Hashable]]],
    npartitions: int,
    combine: Callable[..., Any],
    meta: Any,
    method: str | None = None,
) -> Any:
    """Places each side's rows by its keys, and combines the sides of each partition. It is lazy."""
    metas, steps = [make_meta(frame) for frame, _ in sides], []
    call = uuid.uuid4().hex
    for number, (frame, keys) in enumerate(sides):
        pack = functools.partial(_pack, number, keys, npartitions)
        steps.append((frame, functools.partial(_checked, call, number, pack)))
        schema = pack(metas[number])
    # All sides share one shuffle. If the result had two sources, Dask would doubt that its columns
    # belong together, and would align them by their index for every `assign`.
    packed = reruns.in_one_graph(client, steps, schema)
    graph, outputs = packed[0].dask, [task.key for task in packed]
    blocks = dd.from_graph(graph, schema, (None,) * (len(packed) + 1), outputs, "keelring-pack")
    # The graph has only the keys of some futures, and Dask drops data whose futures are gone.
    weakref.finalize(blocks.expr, id, sides)
    # Dask's shuffle on disk appends a task's rows once more if a worker's death repeats the task.
    method = method or get_default_shuffle_method()
    method = "tasks" if method == "disk" else method
    placed = blocks.set_index("target", divisions=[*range(npartitions + 1)], shuffle_method=method)
    unpack = functools.partial(_unpack, metas, combine)
    return placed.map_partitions(unpack, meta=meta, clear_divisions=True, enforce_metadata=False)


def _checked(call: str, side: int, pack: Callable[[Any], Any], frame: Any) -> Any:
    """`call` makes the task new to Dask, so that no run of an earlier call counts against it."""
    reruns.check_repeated(side, frame)
    return pack(frame)


def _pack(side: int, keys: list[Hashable], npartitions: int, frame: Any) -> Any:
    blocks = partitioning.split(frame, keys, npartitions)
    rows = [(target, side, pickle.dumps(block, protocol=5)) for target, block in blocks]
    dtypes = {"target": "int64", "side": "int64", "block": "object"}
    return pd.DataFrame(rows, columns=list(dtypes)).astype(dtypes)


def _unpack(metas: list[Any], combine: Callable[..., Any], blocks: Any) -> Any:
    sides = []
    for side, meta in enumerate(metas):
        frames = [pickle.loads(block) for block in blocks["block"][blocks["side"] == side]]
        sides.append(concat(frames) if frames else strip_unknown_categories(meta))
    return combine(*sides)
