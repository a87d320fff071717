"""The unwritten bytes of a page read as zeros, whatever its last holder left there."""

import contextlib
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import pytest

import keelring
from keelring import PAGE_SIZE

COUNT = 256


@pytest.fixture
def pool() -> Iterator[keelring.LocalPool]:
    """A pool in which every page has another client's bytes."""
    with keelring.LocalPool(COUNT * PAGE_SIZE, servers=2) as pool:
        with pool.connect() as other, other.grab(COUNT) as pages:
            pages.write(b"\xff" * pages.nbytes)
        yield pool


def test_pages_are_fresh_at_each_grab(client: keelring.Client) -> None:
    for _ in range(3):
        with client.grab(COUNT) as pages:
            buffer = bytearray(b"x" * 5000)
            pages.read_into(buffer, offset=100)
            assert not any(buffer) and not any(pages.read())
            pages.write(b"\x01" * pages.nbytes)


def test_a_write_changes_only_its_own_bytes(client: keelring.Client) -> None:
    with client.grab(4) as pages:
        model = bytearray(pages.nbytes)
        for offset in [0, 2, 100, 2 * PAGE_SIZE - 2, PAGE_SIZE, 4 * PAGE_SIZE - 4]:
            pages.write(b"rows", offset=offset)
            model[offset : offset + 4] = b"rows"
            assert pages.read() == model


def test_first_writes_of_several_threads_all_survive(client: keelring.Client) -> None:
    start, share = threading.Barrier(4, timeout=60), PAGE_SIZE // 4
    with client.grab(COUNT) as pages, ThreadPoolExecutor(4) as threads:

        def work(thread: int) -> None:
            for page in range(COUNT):
                start.wait()
                pages.write(b"rows", offset=page * PAGE_SIZE + thread * share)

        list(threads.map(work, range(4)))
        assert pages.read().count(b"rows".ljust(share, b"\0")) == 4 * COUNT


def test_a_failed_first_write_exposes_nothing_and_reads_still_need_their_server(
    pool: keelring.LocalPool,
) -> None:
    client = pool.connect()
    pages, found = client.grab(COUNT), []
    pool.stop_server(1)
    with pytest.raises(keelring.UnreachableError):
        pages.write(b"x" * (pages.nbytes - 20), offset=10)
    for page in range(COUNT):
        with contextlib.suppress(keelring.UnreachableError):
            found.append(pages.read(offset=page * PAGE_SIZE, size=PAGE_SIZE))
    assert len(found) == COUNT // 2 and set(b"".join(found)) <= set(b"x\0")
    with contextlib.suppress(keelring.BusyError):
        client.close()


def test_a_seal_zeroes_what_is_unwritten(client: keelring.Client, group: keelring.Group) -> None:
    pages, size = client.grab(3), 3 * PAGE_SIZE - 5
    pages.write(b"head")
    assert client.read_parcel(group.seal(pages, size)) == b"head".ljust(size, b"\0")
