"""The driver's side of a shuffle, which runs in the user's process.

A shuffle has two stages. Each *map task* splits one input partition into a *block* for each output
partition, and seals its blocks into one parcel. Each *reduce task* reads its block of every parcel.

Dask computes a task again when the worker that holds its result dies. The driver therefore collects
each map task's result, a reference and some offsets, as soon as it exists, and has Dask forget the
task. The reduce tasks then depend on no other task, and a dead worker takes no finished work along.
That is safe only if the map tasks share no work. If they do, such a death repeats the whole stage.

If the pool cannot take the rows, the driver frees what was stored, and `fallback` takes over.
"""

import contextlib
import functools
import os
import threading
import uuid
import warnings
from collections.abc import Hashable, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Any, Self

import dask
import dask.dataframe as dd
import distributed
import pandas as pd
from dask.dataframe.utils import make_meta

import keelring
from keelring.dask import aligning, fallback, joining, partitioning, reruns, tasks

Columns = Hashable | list[Hashable]


# When data is freed, the results are complete, or the caller has a better error than these. What a
# silent server holds is freed when the group expires there.
_HARMLESS = keelring.BusyError, keelring.LostError, keelring.UnusableError

# How many groups are ended together. Each waits a few seconds if a server is silent.
_ENDS_AT_ONCE = 64

# How often a map stage is run before its call gives up. Spark allows a stage as many attempts.
_ATTEMPTS = 4


class FallbackWarning(RuntimeWarning):
    """The pool was full or absent, so Dask's own shuffle has taken its place."""


class _MixedRuns(Exception):
    """The map tasks may have seen different runs of their input."""


# An exchange stays open until it is closed, because futures may still need its parcels after the
# last name for the exchange has gone.
_open_exchanges: set["Exchange"] = set()


class Exchange:
    """Holds shuffled data frames in a pool, until it is closed or this process ends.

    `pool_file` must have the same path on every worker. `client` is a `distributed.Client`, by
    default the current one. If this process dies, the pool frees the data after `keep` seconds, so
    this process must never be paused or cut off from the pool for that long.

    If the pool is full or absent, a call gives a `FallbackWarning` and uses Dask's own shuffle.
    With `fall_back=False` it raises the pool's error. A task waits `full_wait` seconds for room.
    """

    def __init__(
        self,
        pool_file: str | os.PathLike[str],
        *,
        client: Any = None,
        keep: float = 30.0,
        fall_back: bool = True,
        full_wait: float = 1.5,
    ) -> None:
        if not (keep >= 0 and full_wait >= 0):
            raise keelring.InvalidError("keep and full_wait are seconds; give zero or more")
        self._dask = client or distributed.get_client()
        self._pool_file, self._full_wait = os.path.abspath(pool_file), full_wait
        self._keep, self._fall_back = keep, fall_back
        self._pool: keelring.Client | None = None
        self._connecting = threading.Lock()
        self._groups: list[keelring.Group] = []
        self._is_closed = False
        _open_exchanges.add(self)

    def shuffle(self, frame: Any, on: Columns, *, npartitions: int | None = None) -> Any:
        """Puts rows with equal values of `on` in the same partition, as `DataFrame.shuffle` does.

        The call computes `frame`, and returns once all its rows are in the pool. The data frame
        that it returns is lazy, and can be computed any number of times.
        """
        keys, count = _as_list(on), _count(npartitions, frame)
        partitioning.check_keys(make_meta(frame), keys)
        if readers := self._store([(frame, keys)], count):
            return _from_reduce_tasks(readers[0], count, make_meta(frame))
        combine = reruns.guarded(lambda rows: rows, [frame], self._dask)
        return fallback.shuffle(self._dask, [(frame, keys)], count, combine, make_meta(frame))

    def merge(
        self,
        left: Any,
        right: Any,
        how: str = "inner",
        on: Columns = None,
        left_on: Columns = None,
        right_on: Columns = None,
        left_index: bool = False,
        right_index: bool = False,
        suffixes: tuple[str, str] = ("_x", "_y"),
        indicator: bool | str = False,
        shuffle_method: str | None = None,
        npartitions: int | None = None,
        broadcast: bool | float | None = None,
    ) -> Any:
        """Joins two data frames. The arguments are those of Dask's `DataFrame.merge`.

        The call returns once the rows of both sides are in the pool. The joined data frame is lazy.
        `shuffle_method` counts only if the pool is full or absent, and "disk" then means "tasks".
        No side is ever broadcast.
        """
        if how not in ("inner", "left", "right", "outer"):
            raise ValueError(f"cannot join with how={how!r}; choose inner, left, right or outer")
        if broadcast is True:
            raise ValueError("a broadcast join shuffles nothing; call Dask's own merge for it")
        left, right = _as_frame(left), _as_frame(right)
        if on is None and left_on is None and right_on is None and not (left_index or right_index):
            on = [column for column in left.columns if column in right.columns] or None
            left_index = right_index = on is None
        named = dict(on=on, left_on=left_on, right_on=right_on)
        keys = {name: _as_list(given) for name, given in named.items() if given is not None}
        options: dict[str, Any] = dict(keys, how=how, suffixes=suffixes, indicator=indicator)
        options.update(left_index=left_index, right_index=right_index)
        # pandas checks the arguments here, before any work is done. The dtypes are checked below.
        metas = make_meta(left), make_meta(right)
        pd.merge(*map(aligning.untyped, metas), **options)

        left_keys = keys.get("on") or keys.get("left_on") or partitioning.levels(metas[0])
        right_keys = keys.get("on") or keys.get("right_on") or partitioning.levels(metas[1])
        if left_index and right_index:
            left_keys, right_keys = partitioning.shared_levels(*metas)
        join = joining.Join.of([(metas[0], left_keys), (metas[1], right_keys)], options)
        sides, count = [(left, left_keys), (right, right_keys)], _count(npartitions, left, right)
        if readers := self._store(sides, count):
            return _from_reduce_tasks(tasks.Joiner(readers[0], readers[1], join), count, join.meta)
        combine = reruns.guarded(join, [left, right], self._dask)
        return fallback.shuffle(self._dask, sides, count, combine, join.meta, shuffle_method)

    @property
    def nbytes(self) -> int:
        """How many bytes this exchange has in the pool."""
        lists = [tasks.past_losses(group.parcels) for group in self._groups]
        return sum(reference.nbytes for parcels in lists for _, reference in parcels)

    def close(self) -> None:
        """Frees the shuffled data. Computing a data frame that was in the pool then fails."""
        if self._is_closed:
            return
        self._is_closed = True
        _open_exchanges.discard(self)
        if self._pool:
            with contextlib.suppress(*_HARMLESS), self._pool:
                _end_all(self._groups)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def _store(
        self, sides: Sequence[tuple[Any, list[Hashable]]], count: int
    ) -> list[tasks.PartitionReader] | None:
        """Writes data frames to the pool. Returns a reader for each, or `None` to fall back."""
        if self._is_closed:
            raise keelring.ClosedError("the exchange has been closed; open another")
        for _ in range(_ATTEMPTS):
            with contextlib.suppress(_MixedRuns):
                return self._store_once(sides, count)
        raise RuntimeError(
            f"a worker was lost in each of {_ATTEMPTS} attempts to compute the input, so rows may "
            "be missing; try again, or write the input to files first"
        )

    def _store_once(
        self, sides: Sequence[tuple[Any, list[Hashable]]], count: int
    ) -> list[tasks.PartitionReader] | None:
        # Each attempt has a group of its own. Ending it frees what a failed one has stored, even
        # what the driver has not heard of, and tasks that still run can add nothing to it.
        job = tasks.Job(self._pool_file, f"dask-{uuid.uuid4().hex}", self._full_wait)
        try:
            with tasks.storing(), self._connecting:
                self._pool = pool = self._pool or keelring.Client(job.pool_file)
            with tasks.storing():
                group = tasks.past_losses(pool.join_group, job.group, keep=self._keep)
            with contextlib.ExitStack() as on_failure:
                on_failure.callback(_end, group)
                readers = self._run_map_stage(job, group, sides, count)
                on_failure.pop_all()
            self._groups.append(group)
            return readers
        except tasks.NotStored as failure:
            (error,) = failure.args
        if not self._fall_back:
            raise error
        message = f"using Dask's own shuffle, because the pool cannot take the rows: {error}"
        warnings.warn(message, FallbackWarning, stacklevel=4)
        return None

    def _run_map_stage(
        self,
        job: tasks.Job,
        group: keelring.Group,
        sides: Sequence[tuple[Any, list[Hashable]]],
        count: int,
    ) -> list[tasks.PartitionReader]:
        """Returns a reader for each data frame."""
        # The name makes the tasks new to Dask, which might otherwise reuse an earlier attempt's.
        stage = uuid.uuid4().hex
        steps = [
            (frame, tasks.PartitionWriter(job, stage, keys, count, side))
            for side, (frame, keys) in enumerate(sides)
        ]
        map_tasks = reruns.in_one_graph(self._dask, steps)
        losses = reruns.count(self._dask) if reruns.share_work(map_tasks) else None
        if losses is not None:
            reruns.check_persisted(self._dask, map_tasks)
        # Even a spoilt stage runs to its end. Dask then has no result left that it could reuse.
        outputs = self._collect(map_tasks)
        if losses is not None and losses != reruns.count(self._dask):
            raise _MixedRuns

        readers = []
        for side, (frame, _) in enumerate(sides):
            # Dask may change the number of partitions as it plans, so each output names its side.
            own = [output.iloc[:-1] for output in outputs if output.iloc[-1] == side]
            with tasks.storing():
                index = job.put(group, tasks.make_index(own))
            readers.append(tasks.PartitionReader(job, index, len(own), make_meta(frame)))
        return readers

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


def _end(group: keelring.Group) -> None:
    with contextlib.suppress(*_HARMLESS, keelring.ClosedError), group:
        tasks.past_losses(group.close)


def _end_all(groups: list[keelring.Group]) -> None:
    with ThreadPoolExecutor(_ENDS_AT_ONCE) as threads:
        try:
            endings = threads.map(_end, groups)
        except RuntimeError:  # No thread can start while the interpreter exits.
            endings = map(_end, groups)
        list(endings)


def _count(npartitions: int | None, *frames: Any) -> int:
    count = max(frame.npartitions for frame in frames) if npartitions is None else npartitions
    if count < 1:
        raise ValueError(f"npartitions is {count}; give at least 1")
    return count


def _as_frame(side: Any) -> Any:
    """Dask joins a series too, and the data frames of pandas."""
    side = side.to_frame() if side.ndim == 1 else side
    return side if dask.is_dask_collection(side) else dd.from_pandas(side, 1, sort=False)


def _as_list(columns: Any) -> list[Hashable]:
    """Dask takes a tuple for several columns, where pandas takes it for one column's name."""
    names = list(columns) if isinstance(columns, list | tuple | pd.Index) else [columns]
    if any(dask.is_dask_collection(name) or not isinstance(name, Hashable) for name in names):
        raise TypeError("keys must be names of columns or indexes; `assign` other keys first")
    return names


def _from_reduce_tasks(task: Any, count: int, meta: Any) -> Any:
    # `from_map` would turn every column of Python objects into strings, so it only counts.
    # Dask takes data frames with one source to have the same rows, so each gets its own label.
    label = f"keelring-count-{uuid.uuid4().hex}"
    numbers = dd.from_map(pd.Series, range(count), meta=pd.Series([0]), label=label)
    read = functools.partial(_reduce, task)
    return numbers.map_partitions(read, meta=meta, enforce_metadata=False, token="keelring-read")


def _reduce(task: Any, number: Any) -> Any:
    return task(int(number.item()))
