import time

import pytest

import keelring

POOL_SIZE = 64 * 2**20


@pytest.fixture
def pool():
    with keelring.LocalPool(POOL_SIZE, servers=2) as pool:
        yield pool


@pytest.fixture
def client(pool):
    with pool.connect() as client:
        yield client


@pytest.fixture
def group(client):
    with client.join_group("test") as group:
        yield group


def eventually(condition):
    """Waits for longer than anything should take, even on a busy machine."""
    until = time.monotonic() + 60
    while not condition():
        assert time.monotonic() < until, "it never happened"
        time.sleep(0.02)


def is_all_free(pool):
    return all(each["sound"] and each["free"] == each["pages"] for each in pool.audit())


def sealed_pages(pool):
    return sum(each["sealed"] for each in pool.audit())
