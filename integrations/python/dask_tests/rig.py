"""Clusters, inputs and faults for the tests. Inputs are placed at random, so a mix loses ids."""

import contextlib
import logging
import threading
import time
import uuid
from collections.abc import Callable, Iterator
from typing import Any, ClassVar

import dask
import dask.dataframe as dd
import distributed
import numpy as np
import pandas as pd
from distributed import Client
from distributed.scheduler import TaskState

import keelring

PARTS, ROWS = 12, 500
ALL = list(range(PARTS * ROWS))
META = {"id": "int64", "lot": "float64"}
PATIENCE_S = 90  # Longer than anything should take, even on a busy machine.


@contextlib.contextmanager
def cluster(pool_file: Any, settings: dict | None = None, **options: Any) -> Iterator[Client]:
    """Three workers, by default on threads of this process. With no pool file, it is plain Dask."""
    defaults = {
        "distributed.scheduler.preload": ["keelring.dask"] if pool_file else [],
        "distributed.scheduler.validate": True,
        "distributed.scheduler.active-memory-manager.interval": "100ms",
        "distributed.worker.profile.enabled": False,
        "distributed.admin.low-level-log-length": None,
        "distributed.deploy.lost-worker-timeout": "1h",
        "array.chunk-size": "1KiB",  # Or Dask would merge a small array before a rechunk.
        "keelring.pool-file": str(pool_file),
    }
    options = {"n_workers": 3, "processes": False, "threads_per_worker": PARTS + 1} | options
    options.setdefault("memory_limit", 0)
    local = dict(host="127.0.0.1", protocol="tcp://", dashboard_address="127.0.0.1:0")
    with (
        dask.config.set(defaults | (settings or {})),
        Client(silence_logs=logging.ERROR, **local, **options) as client,
    ):
        yield client
        assert not client.get_events("transitions"), "the scheduler's state went wrong"


def eventually(condition: Callable[[], Any]) -> None:
    until = time.monotonic() + PATIENCE_S
    while not condition():
        assert time.monotonic() < until, "it never happened"
        time.sleep(0.02)


def sealed(pool: keelring.LocalPool) -> int:
    return sum(each["sealed"] for each in pool.audit())


def wipe(pool: keelring.LocalPool) -> None:
    for server in range(len(pool.audit())):
        pool.replace_server(server)


def events(client: Client) -> list[str]:
    return [event["action"] for _, event in client.get_events("keelring")]


def results(client: Client, name: str) -> list[TaskState]:
    """The finished tasks whose results exist, and whose keys have this name in them."""
    tasks = list(client.cluster.scheduler.tasks.values())
    return [task for task in tasks if name in str(task.key) and task.state == "memory"]


def await_copies(client: Client, name: str, count: int) -> None:
    """Waits until so many results are on two workers, and the memory manager has seen them."""
    eventually(lambda: sum(len(at.who_has or ()) > 1 for at in results(client, name)) >= count)
    client.amm.run_once()
    time.sleep(0.1)


def remove(client: Client, *workers: str) -> None:
    """The scheduler does what it does when it finds these workers dead."""

    async def remove_all(dask_scheduler: distributed.Scheduler) -> None:
        for worker in workers:
            await dask_scheduler.remove_worker(worker, stimulus_id=f"death-of-{worker}")

    client.run_on_scheduler(remove_all)


class Gate:
    """A step that notes its workers, and holds all but its first `free` runs until it is opened."""

    every: ClassVar[dict[str, "Gate"]] = {}

    def __init__(self, free: int = 10**6) -> None:
        self.name, self.free, self.opened = uuid.uuid4().hex, free, threading.Event()
        self.runs: list[str] = []
        self._counting = threading.Lock()
        Gate.every[self.name] = self

    def __reduce__(self) -> tuple:
        return _gate, (self.name,)

    def __call__(self, rows: Any) -> Any:
        with self._counting:
            self.runs.append(distributed.get_worker().address)
            is_held = len(self.runs) > self.free
        assert not is_held or self.opened.wait(PATIENCE_S)
        return rows

    @contextlib.contextmanager
    def holding(self, runs: int = PARTS) -> Iterator[None]:
        """Waits until so many runs have begun, and opens at the end of the block."""
        try:
            eventually(lambda: len(self.runs) >= runs)
            yield
        finally:
            self.opened.set()


def _gate(name: str) -> Gate:
    return Gate.every[name]


def draw(at: int) -> pd.DataFrame:
    ids = np.arange(at * ROWS, (at + 1) * ROWS)
    return pd.DataFrame({"id": ids, "lot": np.random.default_rng().random(ROWS)})


def drawn(gate: Gate | None = None) -> dd.DataFrame:
    return dd.from_map(draw, range(PARTS), meta=META).map_partitions(gate or Gate(), meta=META)


def seeded() -> dd.DataFrame:
    """Unlike `drawn`, this gives the same rows in each run."""
    return drawn().map_partitions(lambda rows: rows.assign(lot=np.sin(rows.id)), meta=META)


def mix(frame: dd.DataFrame, on: str = "lot", method: str = "p2p") -> dd.DataFrame:
    return frame.shuffle(on, shuffle_method=method, force=True)


def mix_after(frame: dd.DataFrame, late: Gate) -> dd.DataFrame:
    """A shuffle with one more input, which is empty and must pass the gate."""
    nothing = dd.from_delayed([dask.delayed(late)(draw(0)[:0])], meta=META)
    return mix(dd.concat([frame, nothing]), "id")


def shared(frame: dd.DataFrame, gate: Gate) -> dd.DataFrame:
    """Every graph has the same keys for these partitions, since Dask cannot fuse them."""
    return dd.from_delayed([*map(dask.delayed(gate), frame.to_delayed())], meta=META)


def receipts(client: Client) -> list[TaskState]:
    """The finished inputs of the shuffles that wait for one input more than `PARTS`."""
    finished = results(client, "transfer")
    return [it for it in finished if any(len(at.dependencies) > PARTS for at in it.dependents)]


def ids(*futures: distributed.Future) -> list[int]:
    return sorted(pd.concat([future.result(PATIENCE_S) for future in futures]).id)
