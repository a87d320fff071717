"""Sends the blocks through Dask's own shuffle, when the pool cannot take them.

Each row goes to the same partition as through the pool. Dask's own hash would not do that, and
parts some keys that pandas matches, such as equal times in different units.
"""

import functools
import pickle
from collections.abc import Hashable
from typing import Any

import dask.dataframe as dd
import pandas as pd
from dask.dataframe.dispatch import concat
from dask.dataframe.utils import make_meta

from keelring.dask import partitioning


def shuffle(frame: Any, keys: list[Hashable], npartitions: int, method: str | None) -> Any:
    """Returns a lazy data frame with the rows of `frame`, placed by their keys."""
    meta = make_meta(frame)
    blocks = frame.map_partitions(
        _pack, keys, npartitions, meta=_pack(meta, keys, npartitions), enforce_metadata=False
    )
    divisions = list(range(npartitions + 1))
    placed = blocks.set_index("target", divisions=divisions, shuffle_method=method)
    return placed.map_partitions(
        functools.partial(_unpack, meta), meta=meta, clear_divisions=True, enforce_metadata=False
    )


def join(*sides: Any, options: dict[str, Any], meta: Any) -> Any:
    """Joins two shuffled data frames, partition by partition."""
    merge = functools.partial(pd.merge, **options)
    return dd.map_partitions(
        merge, *sides, meta=meta, align_dataframes=False, enforce_metadata=False
    )


def _pack(frame: Any, keys: list[Hashable], npartitions: int) -> Any:
    blocks = dict(partitioning.split(frame, keys, npartitions))
    pickles = pd.Series(
        [pickle.dumps(block, protocol=5) for block in blocks.values()], dtype=object
    )
    return pd.DataFrame({"target": pd.Series(list(blocks), dtype="int64"), "block": pickles})


def _unpack(meta: Any, blocks: Any) -> Any:
    frames = [pickle.loads(block) for block in blocks["block"]]
    return concat(frames) if frames else meta.copy()
