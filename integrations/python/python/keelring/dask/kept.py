"""The inputs that the scheduler keeps for a restart, since nothing could compute them again.

Dask would have dropped them. So they must give way to any new value or task of the same name.
"""

import time
from collections.abc import Callable, Collection, Iterable, Mapping
from typing import Any

from dask.typing import Key
from distributed import Scheduler
from distributed.scheduler import TaskState, WorkerState

from keelring.dask import lineage
from keelring.dask.lineage import KEEPER

# A scatter that has reached a worker has so long to reach the scheduler, before it counts as dead.
_SCATTER_S = 600


def let_go(scheduler: Scheduler, keys: Iterable[Key]) -> None:
    if (keys := list(keys)) and KEEPER in scheduler.clients:
        scheduler.client_releases_keys(keys, KEEPER)


class KeptInputs:
    """`on_overwrite` is told of each kept result before its name gets another meaning."""

    def __init__(self, scheduler: Scheduler, on_overwrite: Callable[[TaskState], None]) -> None:
        self._scheduler, self._on_overwrite = scheduler, on_overwrite
        self._keys: set[Key] = set()
        # The keys whose new values are already on a worker, each with its scatter's deadline.
        self._arriving: dict[Key, float] = {}
        self._is_release_due = False
        # A scatter through the scheduler calls the method, and a direct one calls the handler.
        self._update_data, scheduler.update_data = scheduler.update_data, self._note_scatter
        scheduler.handlers.update(update_data=self._note_direct, keelring_yield=self._yield)
        # This is Dask's first look at the tasks that it knows, when a new graph has come.
        self._find_lost = scheduler._find_lost_dependencies
        scheduler._find_lost_dependencies = self._make_way

    def keep_behind(self, barriers: Iterable[TaskState]) -> None:
        if keys := {task.key for task in lineage.irreplaceable_behind(barriers)}:
            self._keys |= keys
            self._scheduler.client_desires_keys(keys, KEEPER)

    def note(self, task: TaskState) -> None:
        """Follows the scheduler's transitions, inside which no other may begin."""
        if self._keys and not self._is_release_due and lineage.ends_a_shuffle(task):
            self._is_release_due = True
            self._scheduler.loop.add_callback(self.release_spent)

    def release_spent(self) -> None:
        self._is_release_due, now = False, time.monotonic()
        self._arriving = {key: until for key, until in self._arriving.items() if until > now}
        if self._keys:
            needed = {task.key for task in lineage.behind_shuffles(self._scheduler)}
            needed.update(self._arriving)
            if spent := self._keys - needed:
                # A result that has been persisted meanwhile may have taken their place.
                self.keep_behind(lineage.open_barriers(self._scheduler))
                let_go(self._scheduler, spent)
            self._keys &= needed

    def _yield(self, keys: Collection[Key]) -> list[Key]:
        """Which of a worker's values must yield to those that a scatter has brought it."""
        for task in filter(
            lineage.is_only_kept, filter(None, map(self._scheduler.tasks.get, keys))
        ):
            self._on_overwrite(task)
            self._arriving[task.key] = time.monotonic() + _SCATTER_S
        return [key for key in keys if key in self._arriving]

    async def _note_direct(self, *, who_has: Mapping[Key, Collection[str]], **details: Any) -> None:
        """A task's scatter has not asked which values yield, so its worker is told first."""
        if known := [key for key in who_has if key in self._scheduler.tasks]:
            message = {"op": "keelring_settle", "keys": known, "yielded": self._yield(known)}
            workers = {worker for key in known for worker in who_has[key]}
            await self._scheduler.broadcast(msg=message, workers=workers)
        self._note_scatter(who_has=who_has, **details)

    def _note_scatter(self, *, who_has: Mapping[Key, Collection[str]], **details: Any) -> None:
        """Has Dask forget the old values, so that no earlier task takes a new one for its input.

        Dask must see no copies then, or it would free the new values too.
        """
        scheduler, stimulus_id = self._scheduler, f"keelring-scatter-{time.time()}"
        holders: dict[Key, set[WorkerState]] = {}
        for key in self._yield(who_has):
            del self._arriving[key]
            if task := scheduler.tasks.get(key):
                holders[key] = set(task.who_has or ())
                scheduler.remove_all_replicas(task)
        let_go(scheduler, holders)
        self._keys -= holders.keys()
        self._update_data(who_has=who_has, **details)
        for key, workers in holders.items():
            for worker in (each for each in workers if each.address not in who_has[key]):
                scheduler.add_replica(scheduler.tasks[key], worker)
                scheduler.request_remove_replicas(worker.address, [key], stimulus_id=stimulus_id)

    def _make_way(self, graph: Mapping[Key, Any], keys: set[Key]) -> Any:
        """Drops what Dask would no longer have, if the new graph would be built on it.

        That is a kept input, or a finished shuffle whose inputs are forgotten. Each one that goes
        can leave a later shuffle without its inputs.
        """
        scheduler = self._scheduler
        while stale := [
            task
            for task in lineage.needed_for(filter(None, map(scheduler.tasks.get, graph)))
            if lineage.is_only_kept(task) and (task.key in self._keys or task.has_lost_dependencies)
        ]:
            # A restart now needs whatever these were made from.
            self.keep_behind(lineage.open_barriers(scheduler))
            for task in stale:
                if task.key in self._keys:
                    self._on_overwrite(task)
            let_go(scheduler, (task.key for task in stale))
        return self._find_lost(graph, keys)
