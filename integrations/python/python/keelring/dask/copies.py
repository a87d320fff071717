"""Dask repeats a task whose result is lost, so each receipt and manifest is kept on two workers."""

import random
from collections.abc import Iterator

from distributed import Scheduler
from distributed.active_memory_manager import ReduceReplicas, Suggestion
from distributed.scheduler import TaskState


def copy_result(scheduler: Scheduler, task: TaskState, stimulus_id: str) -> None:
    """Has a second worker fetch the result, on another machine if there is one."""
    if len(task.who_has or ()) == 1 and (others := scheduler.running - task.who_has):
        (holder,) = task.who_has
        other = random.choice([each for each in others if each.host != holder.host] or [*others])
        scheduler.request_acquire_replicas(other.address, [task.key], stimulus_id=stimulus_id)


def spare_receipts(scheduler: Scheduler) -> None:
    """Dask's memory manager would drop a second copy within two seconds."""
    if manager := scheduler.extensions.get("amm"):
        for policy in [each for each in manager.policies if type(each) is ReduceReplicas]:
            manager.policies.remove(policy)
            manager.add_policy(_SpareReceipts())


class _SpareReceipts(ReduceReplicas):
    def run(self) -> Iterator[Suggestion]:
        plugin = self.manager.scheduler.plugins["shuffle"]
        for suggestion in super().run():
            if not plugin.names_parcels(suggestion.ts):
                yield suggestion
