import io
import os
import pickle
import random
import resource
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from conftest import POOL_SIZE, eventually

import keelring


def test_writelines_copies_each_line_before_it_asks_for_the_next(
    client: keelring.Client, group: keelring.Group
) -> None:
    def lines() -> Iterator[bytearray]:
        source, buffer = io.BytesIO(b"abcdef"), bytearray(2)
        while source.readinto(buffer):
            yield buffer

    stream, writer = client.stream(), group.writer()
    stream.writelines(lines())
    writer.writelines(lines())
    assert stream.reader().read() == client.read_parcel(writer.seal()) == b"abcdef"


def test_a_reader_behaves_as_a_file_does(client):
    rng = random.Random(2)
    data = rng.randbytes(3_000_001)
    with client.stream() as stream:
        assert stream.write(data) == stream.tell() == len(data)
        with stream.reader() as reader:
            model = io.BytesIO(data)
            for _ in range(100):
                position, size = rng.randrange(len(data) + 100), rng.choice([-1, 0, 9, 700_000])
                assert reader.seek(position) == model.seek(position)
                assert reader.read(size) == model.read(size)
                assert reader.readline() == model.readline()
                assert reader.tell() == model.tell()
            assert reader.seek(-1, io.SEEK_END) == len(data) - 1
            with pytest.raises(ValueError):
                reader.seek(-1)


def test_a_reader_sees_later_writes_and_outlives_its_stream(client):
    with client.stream() as stream:
        reader = stream.reader()
        assert reader.read() == b""
        stream.write(b"late")
        stream.trim()
    assert stream.closed and reader.read() == b"late"
    with pytest.raises(ValueError):
        stream.write(b"more")


def test_libraries_take_a_stream_for_a_file(client):
    values = np.linspace(0, 1, 200_000)
    table = pa.table({"values": values})
    formats = [
        (lambda file: pickle.dump(values, file, protocol=5), pickle.load),
        (lambda file: np.save(file, values), np.load),
        (lambda file: np.savez(file, values=values), lambda file: np.load(file)["values"]),
        (lambda file: pq.write_table(table, file), lambda file: pq.read_table(file)["values"]),
    ]
    for write, read in formats:
        with client.stream() as stream:
            write(stream)
            with stream.reader() as reader:
                assert np.array_equal(read(reader), values)


def test_a_write_that_finds_the_pool_full_writes_nothing(client):
    with client.stream(full_wait=0) as stream:
        stream.write(b"first")
        with pytest.raises(keelring.PoolFullError):
            stream.write(bytes(2 * POOL_SIZE))
        with pytest.raises(keelring.PoolFullError):
            stream.writelines([b"lost", bytes(2 * POOL_SIZE)])
        stream.write(b" second")
        assert stream.reader().read() == b"first second"
    eventually(lambda: client.stats()["held"] == 0)


def test_a_lost_server_is_an_error_and_not_a_short_file(pool, client):
    with client.stream() as stream:
        stream.write(bytes(2**22))
        stream.trim()
        pool.replace_server(0)
        pool.replace_server(1)
        with pytest.raises(keelring.LeaseLostError):
            stream.reader().read()


def test_a_stream_that_outgrows_the_pool_continues_in_a_directory(client, tmp_path):
    data = random.Random(3).randbytes(POOL_SIZE * 3 // 2)
    before = client.space()
    with client.stream(overflow=tmp_path, full_wait=0) as stream:
        stream.write(data)
        assert client.space()["free"] < before["pages"] / 10 < before["free"]
        assert stream.reader().read() == data
    with pytest.raises(FileNotFoundError):
        client.stream(overflow=tmp_path / "missing")


def test_two_copies_outlive_a_server(pool, client):
    data = random.Random(4).randbytes(2**23)
    with client.stream(copies=2) as stream:
        stream.write(data)
        stream.trim()
        pool.replace_server(0)
        assert stream.reader().read() == data
    for copies in -1, 0, 3, 258:
        with pytest.raises(keelring.InvalidError):
            client.stream(copies=copies)


def test_a_failed_write_gives_its_part_of_the_disk_back(
    client: keelring.Client, tmp_path: Path
) -> None:
    rows, limits = os.urandom(POOL_SIZE + 2**21), resource.getrlimit(resource.RLIMIT_FSIZE)
    with client.stream(overflow=tmp_path, full_wait=0) as stream:
        stream.write(rows)
        resource.setrlimit(resource.RLIMIT_FSIZE, (2 * POOL_SIZE, limits[1]))
        try:
            with pytest.raises(OSError, match="overflow"):
                stream.write(bytes(2 * POOL_SIZE))
            stream.write(rows[: 2**22])
        finally:
            resource.setrlimit(resource.RLIMIT_FSIZE, limits)
        assert stream.reader().read() == rows + rows[: 2**22]
