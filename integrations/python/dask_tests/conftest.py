from collections.abc import Iterator

import pytest
from distributed import Client
from rig import cluster, eventually, sealed

import keelring


@pytest.fixture
def pool() -> Iterator[keelring.LocalPool]:
    with keelring.LocalPool(32 * 2**20, servers=2) as pool:
        yield pool


@pytest.fixture
def client(pool: keelring.LocalPool) -> Iterator[Client]:
    # Groups would outlast the test by far, so only closing them frees their pages.
    with cluster(pool.pool_file, {"keelring.keep": "1h"}) as client:
        yield client
    eventually(lambda: sealed(pool) == 0)
