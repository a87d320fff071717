"""The driver's side of a shuffle, which runs in the user's process.

A shuffle has two stages. Each *map task* splits one input partition into a *block* for each output
partition, and seals its blocks into one parcel. Each *reduce task* reads its block of every parcel.

Dask computes a task again when the worker that holds its result dies. The driver therefore collects
each map task's result, a reference and some offsets, as soon as it exists, and has Dask forget the
task. The reduce tasks then depend on no other task, and a dead worker takes no finished work along.
"""

import os
import uuid
from collections.abc import Hashable, Sequence
from typing import Any, Self

import dask
import dask.dataframe as dd
import distributed
from dask.dataframe.utils import make_meta

import keelring
from keelring.dask import partitioning, tasks

Columns = Hashable | list[Hashable]

# An exchange stays open until it is closed, because futures may still need its parcels after the
# last name for the exchange has gone.
_open_exchanges: set["Exchange"] = set()


class Exchange:
    """Holds shuffled data frames in a pool, until it is closed or this process ends.

    `pool_file` must have the same path on every worker. `client` is a `distributed.Client`, by
    default the current one. If this process dies, the pool frees the data after `keep` seconds, so
    this process must never be paused or cut off from the pool for that long.
    """

    def __init__(
        self, pool_file: str | os.PathLike[str], *, client: Any = None, keep: float = 30.0
    ) -> None:
        self._dask = client or distributed.get_client()
        self._job = tasks.Job(os.path.abspath(pool_file), f"dask-{uuid.uuid4().hex}")
        self._pool = keelring.Client(self._job.pool_file)
        self._group = self._pool.join_group(self._job.group, keep=keep)
        self._is_closed = False
        _open_exchanges.add(self)

    def shuffle(self, frame: Any, on: Columns, *, npartitions: int | None = None) -> Any:
        """Puts rows with equal values of `on` in the same partition, as `DataFrame.shuffle` does.

        The call computes `frame`, and returns once all its rows are in the pool. The data frame
        that it returns is lazy, and can be computed any number of times.
        """
        side = frame, _as_list(on)
        partitioning.check_keys(make_meta(frame), side[1])
        (reader,), count = self._run_map_stage([side], npartitions)
        return _from_reduce_tasks(reader, count, make_meta(frame))

    def merge(
        self,
        left: Any,
        right: Any,
        how: str = "inner",
        on: Columns = None,
        *,
        left_on: Columns = None,
        right_on: Columns = None,
        suffixes: tuple[str, str] = ("_x", "_y"),
        indicator: bool | str = False,
        npartitions: int | None = None,
    ) -> Any:
        """Joins two data frames on columns or named indexes, as `DataFrame.merge` does.

        The call returns once the rows of both sides are in the pool. The joined data frame is lazy.
        """
        if how not in ("inner", "left", "right", "outer"):
            raise ValueError(f"cannot join with how={how!r}; choose inner, left, right or outer")
        if on is None and left_on is None and right_on is None:
            on = [column for column in left.columns if column in right.columns]
        options = dict(how=how, on=on, left_on=left_on, right_on=right_on)
        options.update(suffixes=suffixes, indicator=indicator)
        # pandas checks the arguments here, before any work is done.
        meta = make_meta(left).merge(make_meta(right), **options)

        left_keys = _as_list(left_on if on is None else on)
        right_keys = _as_list(right_on if on is None else on)
        partitioning.check_join_keys(make_meta(left), left_keys, make_meta(right), right_keys)
        readers, count = self._run_map_stage([(left, left_keys), (right, right_keys)], npartitions)
        return _from_reduce_tasks(tasks.Joiner(readers[0], readers[1], options), count, meta)

    @property
    def nbytes(self) -> int:
        """How many bytes this exchange has in the pool."""
        return sum(reference.nbytes for _, reference in self._group.parcels())

    def close(self) -> None:
        """Frees the shuffled data. Computing a data frame of this exchange then fails."""
        if self._is_closed:
            return
        self._is_closed = True
        _open_exchanges.discard(self)
        try:
            with self._pool:
                self._group.close()
        except (keelring.BusyError, keelring.LostError, keelring.UnusableError):
            # The results are complete, or the caller has a better error than this. What a silent
            # server holds is freed when the group expires there.
            pass

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def _run_map_stage(
        self, sides: Sequence[tuple[Any, list[Hashable]]], npartitions: int | None
    ) -> tuple[list[tasks.PartitionReader], int]:
        """Writes data frames to the pool. Returns a reader for each, and the partition count."""
        if self._is_closed:
            raise keelring.ClosedError("the exchange has been closed; open another")
        count = max(frame.npartitions for frame, _ in sides) if npartitions is None else npartitions
        if count < 1:
            raise ValueError(f"npartitions is {count}; give at least 1")

        # The name makes the tasks new to Dask, which might otherwise reuse an earlier attempt's.
        stage = uuid.uuid4().hex
        partitions = [
            frame.map_partitions(
                tasks.PartitionWriter(self._job, stage, keys, count), meta=(None, "uint8")
            ).to_delayed()
            for frame, keys in sides
        ]
        outputs = iter(self._collect([task for side in partitions for task in side]))

        readers = []
        for (frame, _), side in zip(sides, partitions, strict=True):
            index = self._group.put(tasks.make_index([next(outputs) for _ in side]))
            readers.append(tasks.PartitionReader(self._job, index, len(side), make_meta(frame)))
        return readers, count

    def _collect(self, map_tasks: list[Any]) -> list[Any]:
        """Runs tasks, and releases each one as soon as its result has reached this process."""
        futures = self._dask.compute(map_tasks)
        results = {}
        try:
            arrivals = distributed.as_completed(futures, loop=self._dask.loop, with_results=True)
            for future, result in arrivals:
                results[future.key] = result
                future.release()
        finally:
            # After a failure, this cancels the tasks that have not run.
            for future in futures:
                future.release()
        return [results[future.key] for future in futures]


def _as_list(columns: Columns) -> list[Hashable]:
    return columns if isinstance(columns, list) else [columns]


def _from_reduce_tasks(task: Any, count: int, meta: Any) -> Any:
    # Dask would turn every column of Python objects into strings.
    with dask.config.set({"dataframe.convert-string": False}):
        return dd.from_map(
            task, range(count), meta=meta, label="keelring-read", enforce_metadata=False
        )
