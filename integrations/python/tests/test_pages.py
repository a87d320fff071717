import array
import gc
import mmap
import random
import tracemalloc

import numpy as np
import pyarrow as pa
import pytest
from conftest import POOL_SIZE, eventually, is_all_free

import keelring
from keelring import PAGE_SIZE


def test_any_range_reads_what_was_last_written(client):
    rng = random.Random(1)
    with client.grab(5) as pages:
        assert (len(pages), pages.nbytes) == (5, 5 * PAGE_SIZE)
        model = bytearray(rng.randbytes(pages.nbytes))
        pages.write(model)
        edges = [0, 1, PAGE_SIZE - 1, PAGE_SIZE, PAGE_SIZE + 1, 3 * PAGE_SIZE, pages.nbytes]
        for start in edges:
            for end in (end for end in edges if end >= start):
                model[start:end] = rng.randbytes(end - start)
                pages.write(model[start:end], offset=start)
                assert pages.read(offset=start, size=end - start) == model[start:end]
                assert pages.read() == model


@pytest.mark.parametrize(
    "data",
    [
        b"",
        bytearray(b"rows"),
        memoryview(b"some rows")[5:],
        array.array("d", [1.5, 2.5]),
        np.linspace(0, 1, 3000).reshape(30, 100),
        np.arange(10).astype("datetime64[s]"),
        np.zeros(3, [("key", "i4"), ("value", "f8")]),
        pa.array([1.5, 2.5]).buffers()[1],
    ],
    ids=lambda data: type(data).__name__,
)
def test_every_kind_of_buffer_can_be_written(client, data):
    expected = data.tobytes() if isinstance(data, np.ndarray) else bytes(data)
    with client.grab(8) as pages:
        pages.write(data)
        assert pages.read(size=len(expected)) == expected


def test_every_kind_of_buffer_can_be_filled(client):
    values = np.linspace(0, 1, 1024)
    with client.grab(2) as pages:
        pages.write(values)
        for buffer in (
            np.empty(1024),
            bytearray(8192),
            pa.allocate_buffer(8192),
            mmap.mmap(-1, 8192),
        ):
            pages.read_into(buffer)
            assert np.array_equal(np.frombuffer(buffer), values)


def test_buffers_are_neither_copied_nor_kept(client):
    data = bytearray(8 * 2**20)
    with client.grab(len(data) // PAGE_SIZE) as pages:
        tracemalloc.start()
        pages.write(data)
        pages.read_into(data)
        _, peak = tracemalloc.get_traced_memory()
        tracemalloc.stop()
    assert peak < len(data) / 100
    data.clear()  # This would raise BufferError if an export were left.


def test_unsuitable_buffers_are_refused(client):
    with client.grab() as pages:
        with pytest.raises(TypeError, match="bytes-like"):
            pages.write("text")
        with pytest.raises(ValueError, match="contiguous"):
            pages.write(np.arange(10)[::2])
        with pytest.raises(BufferError):
            pages.read_into(b"immutable")


def test_a_bad_range_changes_nothing(client):
    with client.grab() as pages:
        pages.write(bytes(PAGE_SIZE))
        with pytest.raises(keelring.InvalidError, match="stay within 4096"):
            pages.write(b"ab", offset=PAGE_SIZE - 1)
        for bad in dict(offset=PAGE_SIZE + 1), dict(size=2**62), dict(offset=2**64 - 1, size=2):
            with pytest.raises(keelring.InvalidError):
                pages.read(**bad)
        assert pages.read() == bytes(PAGE_SIZE)


@pytest.mark.parametrize("count", [POOL_SIZE // PAGE_SIZE + 1, 2**40, 2**63])
def test_a_grab_beyond_the_pool_takes_nothing(client, count):
    with pytest.raises(keelring.InvalidError, match="the whole pool has only"):
        client.grab(count)
    assert len(client.grab(POOL_SIZE // PAGE_SIZE)) == POOL_SIZE // PAGE_SIZE


def test_each_way_of_returning_pages(client):
    client.grab(3).return_confirmed()
    assert client.stats()["returned"] + client.stats()["reused"] == 3
    with client.grab(4) as pages:
        pass
    pages.close()
    with pytest.raises(keelring.ClosedError):
        pages.read()
    client.grab(5)
    eventually(lambda: client.stats()["returned"] + client.stats()["reused"] == 12)


def test_pages_keep_their_client_open(pool):
    pages = pool.connect().grab()
    gc.collect()
    pages.write(b"still here")
    assert pages.read(size=10) == b"still here"
    del pages
    assert is_all_free(pool)
