import contextlib
import doctest
import io
import pickle
import random
import subprocess
import sys
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from conftest import POOL_SIZE, eventually, is_all_free, sealed_pages

import keelring
from keelring import PAGE_SIZE


def test_the_example_of_the_package():
    assert doctest.testmod(keelring) == (0, 2)


def test_the_examples_of_the_guide():
    guide = Path(__file__).parents[3] / "docs/python.md"
    failed, attempted = doctest.testfile(str(guide), module_relative=False)
    assert attempted and not failed


@pytest.mark.parametrize("size", [0, 1, PAGE_SIZE, PAGE_SIZE + 1, 9_000_001])
def test_another_client_reads_any_range(pool, group, size):
    data = random.Random(size).randbytes(size)
    reference = group.put(data)
    assert reference.nbytes == size
    with pool.connect() as reader:
        assert reader.read_parcel(reference) == data
        assert reader.read_parcel(reference, offset=size // 2) == data[size // 2 :]
        assert reader.read_parcel(reference, size=size // 3) == data[: size // 3]
        with reader.open_parcel(reference) as file:
            file.seek(-(size // 4), io.SEEK_END)
            assert file.read() == data[size - size // 4 :]
        with pytest.raises(keelring.InvalidError):
            reader.read_parcel_into(reference, bytearray(1), offset=size)


def test_a_batch_fills_every_buffer(client, group):
    arrays = [np.arange(5000.0) * number for number in range(20)]
    reads = [(group.put(array), np.empty(3000), 8 * at) for at, array in enumerate(arrays)]
    client.read_parcels_into(reads)
    for at, (_, buffer, _) in enumerate(reads):
        assert np.array_equal(buffer, arrays[at][at : at + 3000])
    client.free_parcels(reads[7][0])
    with pytest.raises(keelring.ParcelGoneError):
        client.read_parcels_into(reads)

    assert group.parcels(surviving=True) == group.parcels()
    ranges = [(reference, 8, 16) for reference, _, _ in reads]
    results = client.read_parcels(ranges, return_exceptions=True)
    assert isinstance(results.pop(7), keelring.ParcelGoneError)
    assert results == [array[1:3].tobytes() for at, array in enumerate(arrays) if at != 7]
    with pytest.raises(keelring.ParcelGoneError):
        client.read_parcels(ranges)


def test_a_reference_is_plain_data(group):
    reference = group.put(b"rows")
    copies = [pickle.loads(pickle.dumps(reference))]
    copies += keelring.ParcelRef(bytes(reference)), keelring.ParcelRef(str(reference))
    assert set(copies) == {reference} != {group.put(b"rows")}
    for junk in b"", b"short", "not hex":
        with pytest.raises(keelring.InvalidError):
            keelring.ParcelRef(junk)


def test_an_altered_reference_never_reads(client, group):
    good = bytes(group.put(b"rows"))
    for at in range(len(good)):
        with pytest.raises((keelring.InvalidError, keelring.ParcelGoneError)):
            altered = good[:at] + bytes([good[at] ^ 1]) + good[at + 1 :]
            client.read_parcel(keelring.ParcelRef(altered), size=1)


def test_a_writer_is_a_file_until_it_is_sealed(pool, client, group):
    table = pa.table({"values": np.linspace(0, 1, 200_000)})
    with group.writer() as file:
        pq.write_table(table, file)
        with pytest.raises(keelring.InvalidError):
            file.seal(key=bytes(65))
        reference = file.seal(key=b"table")
    with group.writer() as abandoned:
        abandoned.write(bytes(2**21))
    del abandoned
    with client.open_parcel(reference) as file:
        assert pq.read_table(file) == table
    assert group.parcels() == [(b"table", reference)]
    eventually(lambda: client.stats()["held"] == 0)


@pytest.mark.parametrize("size", [4000, 3 * 2**20])
def test_a_writer_that_a_wrapper_has_closed_can_be_sealed(
    client: keelring.Client, group: keelring.Group, size: int
) -> None:
    writer, rows = group.writer(), random.Random(size).randbytes(size)
    with pa.CompressedOutputStream(writer, "lz4") as compressed:
        compressed.write(rows)
    assert writer.closed
    with pytest.raises(keelring.ClosedError):
        writer.write(b"more")
    with pa.CompressedInputStream(client.open_parcel(writer.seal()), "lz4") as file:
        assert file.read() == rows


def test_an_abort_or_an_exception_discards_only_what_is_unsealed(
    client: keelring.Client, group: keelring.Group
) -> None:
    with group.writer() as aborted:
        aborted.write(bytes(2**21))
    aborted.abort()
    with pytest.raises(KeyError), group.writer() as failed, group.writer() as sealed:
        failed.write(bytes(2**21))
        sealed.write(b"rows")
        reference = sealed.seal()
        raise KeyError
    eventually(lambda: client.stats()["held"] == 0)
    for writer in [aborted, failed, sealed]:
        with pytest.raises(keelring.ClosedError):
            writer.seal()
    assert (group.parcels(), client.read_parcel(reference)) == ([(b"", reference)], b"rows")


def test_sealing_uses_pages_up_unless_it_is_refused(pool, client, group):
    pages = client.grab(3)
    pages.write(b"x" * 5000)
    with pytest.raises(keelring.InvalidError):
        group.seal(pages, pages.nbytes + 1)
    with pool.connect() as other, pytest.raises(keelring.InvalidError):
        other.join_group("test").seal(pages, 5000)
    assert client.read_parcel(group.seal(pages, 5000)) == b"x" * 5000
    with pytest.raises(keelring.ClosedError):
        pages.write(b"too late")


def test_freeing_and_closing_are_harmless_twice(pool):
    with pool.connect() as client, client.join_group("job", keep=600) as group:
        first, second = group.put(b"first"), group.put(b"second")
        client.free_parcels(first, first)
        with pytest.raises(keelring.ParcelGoneError):
            client.read_parcel(first)
        group.close()
        group.close()
        with pytest.raises(keelring.ParcelGoneError):
            client.read_parcel(second)
        with pytest.raises(keelring.GroupEndedError):
            group.put(b"third")
    eventually(lambda: is_all_free(pool))


def test_a_parcel_too_large_for_the_pool_leaves_nothing(pool, client, group):
    with pytest.raises(keelring.PoolFullError):
        group.put(bytes(POOL_SIZE + 1))
    assert group.parcels() == []
    eventually(lambda: sealed_pages(pool) == 0)


WRITER = """
import os, pickle, signal, sys, keelring
group = keelring.Client(sys.argv[1]).join_group("job", keep=float(sys.argv[2]))
pickle.dump(group.put(b"rows" * 9999, key=b"part-7"), sys.stdout.buffer)
sys.stdout.flush()
os.kill(os.getpid(), signal.SIGKILL)
"""


def write_and_die(pool, keep):
    command = [sys.executable, "-c", WRITER, pool.pool_file, str(keep)]
    return pickle.loads(subprocess.run(command, stdout=subprocess.PIPE).stdout)


def test_a_parcel_outlives_its_writer_and_a_successor_finds_it(pool):
    reference = write_and_die(pool, keep=600)
    eventually(lambda: sum(each["held"] for each in pool.audit()) == 0)
    with pool.connect() as client, client.join_group("job") as group:
        assert client.read_parcel(reference) == b"rows" * 9999
        assert group.parcels() == [(b"part-7", reference)]


def test_a_group_without_members_gives_its_pages_back(pool):
    reference = write_and_die(pool, keep=0)
    eventually(lambda: is_all_free(pool))
    with pool.connect() as client, pytest.raises(keelring.ParcelGoneError):
        client.read_parcel(reference)


@pytest.mark.parametrize(
    "read",
    [
        lambda file: file.read(600_000),
        lambda file: file.readinto(bytearray(600_000)),
        lambda file: file.read(),
        lambda file: file.readline(),
        lambda file: file.readlines(),
    ],
)
def test_a_read_that_raises_does_not_move_the_position(client, group, read):
    data = b"first\nsecond\n" + bytes(2**20)
    reference = group.put(data)
    with client.open_parcel(reference) as file:
        assert file.readline() + file.readline() == data[:13]
        # The file has the next bytes in its buffer, and fails only when it needs more.
        client.free_parcels(reference)
        with pytest.raises(keelring.ParcelGoneError):
            read(file)
        assert file.tell() == 13


def test_a_parcel_stays_on_one_server_and_a_full_pool_is_reported(group):
    data = bytes(POOL_SIZE * 3 // 8)
    with group.writer(one_server=True) as writer:
        writer.write(data)
        first = writer.seal()
    assert {first.server, group.put(data, one_server=True).server} == {0, 1}
    with pytest.raises(keelring.PoolFullError):
        group.put(data, full_wait=0)
    with pytest.raises(keelring.InvalidError):
        group.put(data, full_wait=-1)


def test_two_copies_take_twice_the_room(group):
    data = bytes(POOL_SIZE * 3 // 16)
    with group.writer(copies=2) as writer:
        writer.write(data)
        writer.seal()
    group.put(data, copies=2)
    assert len(group.parcels()) == 2
    with pytest.raises(keelring.PoolFullError):
        group.put(data, full_wait=0, copies=2)
    for copies in -1, 0, 3, 258:
        with pytest.raises(keelring.InvalidError):
            group.put(b"", copies=copies)


@pytest.mark.parametrize("source", ["writer", "pages"])
def test_a_seal_that_has_lost_its_bytes_does_not_say_to_try_again(source):
    with keelring.LocalPool(2**24) as pool, pool.connect(timeout=2) as client:
        group = client.join_group("test")
        writer, pages = group.writer(), client.grab()
        writer.write(b"rows")
        pool.stop_server(0)
        with pytest.raises(keelring.LostError, match="write them again"):
            writer.seal() if source == "writer" else group.seal(pages, 4)
        with contextlib.suppress(keelring.BusyError):
            client.close()


SHORT_OF_MEMORY = """
import pathlib, resource, sys, keelring
client = keelring.Client(sys.argv[1])
reference = client.join_group("job").put(bytes(2**24))
used = int(pathlib.Path("/proc/self/statm").read_text().split()[0]) * resource.getpagesize()
resource.setrlimit(resource.RLIMIT_AS, (used + 2**29,) * 2)
try:
    client.read_parcels([(reference, 0, 2**24)] * 256)
except MemoryError:
    print(len(client.read_parcels([(reference, 0, 5)])[0]))
"""


LONG_LINE = """
import pathlib, resource, sys, keelring
client = keelring.Client(sys.argv[1])
file = client.open_parcel(client.join_group("job").put(bytes(2**28)))
file.peek()
used = int(pathlib.Path("/proc/self/statm").read_text().split()[0]) * resource.getpagesize()
resource.setrlimit(resource.RLIMIT_AS, (used + 2**27,) * 2)
try:
    file.readline()
except MemoryError:
    print(file.tell())
"""


def test_a_line_that_does_not_fit_in_memory_raises():
    with keelring.LocalPool(5 * 2**26) as pool:
        command = [sys.executable, "-c", LONG_LINE, pool.pool_file]
        assert subprocess.run(command, stdout=subprocess.PIPE, timeout=120).stdout == b"0\n"


def test_reading_more_than_fits_in_memory_raises(pool):
    command = [sys.executable, "-c", SHORT_OF_MEMORY, pool.pool_file]
    assert subprocess.run(command, stdout=subprocess.PIPE, timeout=120).stdout == b"5\n"


def test_without_a_warden_parcels_are_read_and_a_join_says_how_to_start_one(pool):
    with pool.connect(timeout=1) as client:
        group = client.join_group("job")
        reference = group.put(b"sorted rows")
        pool.stop_warden()
        assert client.read_parcel(reference) == b"sorted rows"
        for call in group.parcels, lambda: client.join_group("other"), group.close:
            with pytest.raises(keelring.BusyError, match="keelring warden"):
                call()


def test_a_writer_is_not_used_up_by_a_refusal_of_its_options() -> None:
    with keelring.LocalPool(2**24, servers=1) as pool, pool.connect() as client:
        writer = client.join_group("test").writer(copies=2)
        for call in [lambda: writer.write(b"rows"), writer.seal, writer.seal]:
            with pytest.raises(keelring.InvalidError):
                call()
