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

    def replace(keys: Iterable[Key], data: dict[Key, Any]) -> None:
        for key in held(keys):
            task, size = worker.state.tasks[key], sizeof(data[key])
            worker.data[key] = data[key]
            worker.state.nbytes += size - task.get_nbytes()
            task.nbytes = size

    async def from_outside(data: dict[Key, Any], **details: Any) -> Any:
        settle(data, ())
        if keys := held(data):
            replace(await worker.scheduler.keelring_yield(keys=keys), data)
        return type(worker).update_data(worker, data, **details)

    def from_a_task(data: dict[Key, Any], **details: Any) -> Any:
        """Dask does not await this call, so the values wait until the scheduler settles them."""
        settle([key for key in offered if key not in worker.data], ())
        offered.update({key: data[key] for key in held(data)})
        return type(worker).update_data(worker, data, **details)

    def settle(keys: Iterable[Key], yielded: Iterable[Key]) -> None:
        data = {key: offered.pop(key) for key in keys if key in offered}
        replace(data.keys() & yielded, data)

    async def gather(who_has: dict[Key, list[str]]) -> Any:
        """A broadcast can overtake the order to drop the old value, which would pass for a copy."""
        until = time.monotonic() + _REMOVAL_S
        while held(who_has) and time.monotonic() < until:
            await asyncio.sleep(0.01)
        return await worker.gather(who_has)

    offered: dict[Key, Any] = {}
    worker.handlers.update(update_data=from_outside, gather=gather, keelring_settle=settle)
    worker.update_data = from_a_task
