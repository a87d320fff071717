"""A pytest plug-in that makes Dask's own tests compute on a cluster whose shuffles use a pool."""

import subprocess
import sys
from collections.abc import Iterator
from typing import Any

import dask.base
import distributed
import pytest
import rig

import keelring


def pytest_collection_modifyitems(items: list[pytest.Item]) -> None:
    """A test of two methods, "disk" and "tasks", becomes one of P2P."""
    for item in list(items):
        given = item.callspec.params if hasattr(item, "callspec") else {}
        for name in given.keys() & {"shuffle_method", "shuffle"}:
            if given[name] == "disk":
                given[name] = "p2p"
            elif given[name] == "tasks":
                items.remove(item)


@pytest.fixture(scope="session", autouse=True)
def every_computation_on_the_cluster() -> Iterator[None]:
    """With a scheduler in their own process, some of these tests hang even on plain Dask."""

    def get(*args: Any, **options: Any) -> Any:
        # The tests forbid the pickling of plans, which only a local scheduler can do without.
        with dask.config.set({"dask-expr-no-serialize": False}):
            return client.get(*args, **options)

    pipes = dict(stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    with (
        subprocess.Popen([sys.executable, __file__], **pipes) as cluster,
        distributed.Client(cluster.stdout.readline().strip()) as client,
        pytest.MonkeyPatch.context() as patches,
    ):
        patches.setattr(dask.base, "get_scheduler", lambda *_, **__: get)
        yield
        assert set(rig.events(client)) == {"pooled"}


if __name__ == "__main__":
    with (
        keelring.LocalPool(2**26) as pool,
        rig.cluster(pool.pool_file, n_workers=2, threads_per_worker=1) as client,
    ):
        print(client.scheduler.address, flush=True)
        sys.stdin.read()
