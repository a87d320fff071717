"""A worker ignores a scatter of a key that it has. That is wrong if only the plug-in keeps it."""

import asyncio
import time
from collections.abc import Iterable
from typing import Any

from dask.sizeof import sizeof
from dask.typing import Key
from distributed import Worker

# How long a worker that is to fetch a copy waits for the order to drop its old one.
_REMOVAL_S = 2


def accept_new_values(worker: Worker) -> None:
    def held(keys: Iterable[Key]) -> list[Key]:
        return [key for key in keys if key in worker.data]

    def replace(keys: Iterable[Key], data: dict[Key, Any], **details: Any) -> Any:
        for key in held(keys):
            task, size = worker.state.tasks[key], sizeof(data[key])
            worker.data[key] = data[key]
            worker.state.nbytes += size - task.get_nbytes()
            task.nbytes = size
        return type(worker).update_data(worker, data, **details)

    async def from_outside(data: dict[Key, Any], **details: Any) -> Any:
        if keys := held(data):
            keys = await worker.scheduler.keelring_yield(keys=keys)
        return replace(keys, data, **details)

    def from_a_task(data: dict[Key, Any], **details: Any) -> Any:
        """Dask does not await this call, so it cannot ask the scheduler."""
        return replace(data, data, **details)

    async def gather(who_has: dict[Key, list[str]]) -> Any:
        """A broadcast can overtake the order to drop the old value, which would pass for a copy."""
        until = time.monotonic() + _REMOVAL_S
        while held(who_has) and time.monotonic() < until:
            await asyncio.sleep(0.01)
        return await worker.gather(who_has)

    worker.handlers.update(update_data=from_outside, gather=gather)
    worker.update_data = from_a_task
