"""Gives a task a private name, which no program can use. The workers follow the scheduler."""

import contextlib
import uuid
from collections.abc import Mapping
from typing import Any

from dask._task_spec import GraphNode
from dask.typing import Key
from distributed import Scheduler, Worker
from distributed.scheduler import TaskState
from distributed.spill import SpillBuffer

_PREFIX = "keelring-kept-"


class Recipe(GraphNode):
    """Runs a task whose inputs have been renamed."""

    def __init__(self, inner: GraphNode) -> None:
        self.key, self.inner = inner.key, inner
        self.old_names: dict[Key, Key] = {}

    @property
    def dependencies(self) -> frozenset[Key]:
        unchanged = self.inner.dependencies.difference(self.old_names.values())
        return frozenset((*unchanged, *self.old_names))

    @property
    def is_coro(self) -> bool:
        return bool(self.inner.is_coro)

    @property
    def data_producer(self) -> bool:
        return bool(self.inner.data_producer)

    def __call__(self, values: Mapping[Key, Any]) -> Any:
        return self.inner({self.old_names.get(key, key): values[key] for key in values})

    def __repr__(self) -> str:
        return repr(self.inner)


def is_private(task: TaskState) -> bool:
    return isinstance(task.key, str) and task.key.startswith(_PREFIX)


def has_renamed_input(task: TaskState) -> bool:
    return isinstance(task.run_spec, Recipe)


def rename(scheduler: Scheduler, task: TaskState) -> None:
    """The scheduler's part. Neither the task nor one that takes its result may be under way."""
    old, task.key = task.key, _PREFIX + uuid.uuid4().hex
    scheduler.tasks[task.key] = scheduler.tasks.pop(old)
    scheduler.task_metadata.pop(old, None)
    for taker in task.dependents:
        if not has_renamed_input(taker):
            taker.run_spec = Recipe(taker.run_spec)
        taker.run_spec.old_names[task.key] = old


def orders(task: TaskState, old: Key, stimulus_id: str) -> dict[str, list[dict[str, Any]]]:
    """What the holders of a renamed result must do. It travels as Dask's order to free it would."""
    move = {"op": "keelring-move", "key": old, "to": task.key, "stimulus_id": stimulus_id}
    return {worker.address: [dict(move)] for worker in task.who_has}


def _move_spilled(worker: Worker, key: Key, to: Key, stimulus_id: str) -> None:
    """Gives a value's file to the new key unread. Reading would stall the worker and fill it."""
    # Dask learns of a key only with a value, so a placeholder stands in.
    worker.update_data({to: None}, stimulus_id=stimulus_id)
    del worker.data[to]
    old, new = worker.state.tasks[key], worker.state.tasks[to]
    worker.state.nbytes += old.nbytes - new.nbytes
    new.nbytes, new.type = old.nbytes, old.type
    cached, files = worker.data.slow, worker.data.slow.data
    cached.cache.pop(key, None)
    for table in files.d.filenames, files.weight_by_key, cached._last_updated:
        table[to] = table.pop(key)


def follow_renames(worker: Worker) -> None:
    def move(key: Key, to: Key, stimulus_id: str) -> None:
        values = {}
        if isinstance(worker.data, SpillBuffer) and key in worker.data.disk:
            _move_spilled(worker, key, to, stimulus_id)
        else:
            # The value may be gone, or be in another kind of store that cannot read it.
            with contextlib.suppress(Exception):
                values[to] = worker.data[key]
        # If the value counted twice for a moment, Dask would spill others to make room.
        worker.stream_handlers["free-keys"](keys=[key], stimulus_id=stimulus_id)
        worker.update_data(values, stimulus_id=stimulus_id)
        if to not in worker.data:
            gone = {"op": "release-worker-data", "key": to, "stimulus_id": stimulus_id}
            worker.batched_send(gone)

    def compute(*, key: Key, who_has: Mapping[Key, Any], stimulus_id: str, **rest: Any) -> None:
        """A worker that remembers an earlier run would wait for inputs under their old names."""
        task = worker.state.tasks.get(key)
        if task and task.state in ("released", "fetch", "flight", "missing", "cancelled", "error"):
            for old in [each for each in task.dependencies if each.key not in who_has]:
                task.dependencies.remove(old)
                old.dependents.discard(task)
                if old.state == "released" and not old.dependents:
                    worker.state._transitions({old: "forgotten"}, stimulus_id=stimulus_id)
        start(key=key, who_has=who_has, stimulus_id=stimulus_id, **rest)

    start = worker.stream_handlers["compute-task"]
    worker.stream_handlers.update({"keelring-move": move, "compute-task": compute})
