"""Ctrl-C and timeouts end the calls that wait for a frozen pool, and leave everything usable."""

import _thread
import contextlib
import ctypes
import functools
import operator
import os
import signal
import threading
import time
from collections.abc import Callable, Iterator
from types import SimpleNamespace
from typing import Any

import pytest
from conftest import Processes, eventually

import keelring

DATA = os.urandom(3 * 2**20)


@contextlib.contextmanager
def signalled(handler=signal.default_int_handler):
    """Another thread takes the signal, so it interrupts no system call of ours."""
    before = signal.signal(signal.SIGINT, handler)
    timer = threading.Timer(0.15, signal.raise_signal, [signal.SIGINT])
    timer.start()
    try:
        yield
    finally:
        timer.cancel()
        timer.join()
        signal.signal(signal.SIGINT, before)


def interrupt(call):
    began = time.monotonic()
    with pytest.raises(KeyboardInterrupt), signalled():
        call()
    assert time.monotonic() - began < 2.15


@pytest.fixture
def job(processes, tmp_path):
    with keelring.Client(processes.pool_file) as client, client.join_group("job") as group:
        stream, pages = client.stream(overflow=tmp_path), client.grab(len(DATA) // 4096)
        stream.write(DATA)
        stream.trim()
        pages.write(DATA)
        spare = client.grab(1)
        spare.write(bytes(4096))
        parcels = {}
        while len(parcels) < 2:
            reference = group.put(DATA[:8192], one_server=True)
            parcels[reference.server] = reference
        yield SimpleNamespace(
            client=client,
            group=group,
            stream=stream,
            pages=pages,
            spare=spare,
            parcel=parcels[0],
            listed=group.parcels(),
            buffer=bytearray(8192),
            pool_file=processes.pool_file,
        )


PARCEL_CALLS = {
    "join": lambda job, **limit: job.client.join_group("other", **limit),
    "list": lambda job, **limit: job.group.parcels(**limit),
    "put": lambda job, **limit: job.group.put(DATA, **limit),
    "put twice": lambda job, **limit: job.group.put(DATA, copies=2, **limit),
    "put many": lambda job, **limit: job.group.put_many([b"rows"] * 9, **limit),
    "seal": lambda job, **limit: job.group.seal(job.spare, 4, **limit),
    "writer": lambda job, **limit: job.group.writer(**limit).write(DATA),
    "open": lambda job, **limit: job.client.open_parcel(job.parcel, **limit),
    "read": lambda job, **limit: job.client.read_parcel(job.parcel, **limit),
    "read into": lambda job, **limit: job.client.read_parcel_into(job.parcel, job.buffer, **limit),
    "read many": lambda job, **limit: job.client.read_parcels(
        [(job.parcel, 0, 4)], return_exceptions=not limit, **limit
    ),
}
DESTRUCTIVE_CALLS = {
    "free": lambda job, **limit: job.client.free_parcels(job.parcel, **limit),
    "close group": lambda job, **limit: job.group.close(**limit),
}
CALLS = PARCEL_CALLS | {
    "connect": lambda job: keelring.Client(job.pool_file),
    "grab": lambda job: job.client.grab(20_000),
    "return": lambda job: job.spare.return_confirmed(),
    "space": lambda job: job.client.space(),
    "drain": lambda job: job.client.next_drain(timeout=30),
    "read pages": lambda job: job.pages.read_into(job.buffer),
    "write pages": lambda job: job.pages.write(DATA),
    "read stream": lambda job: job.stream.reader().readinto(job.buffer),
    "write stream": lambda job: job.stream.write(DATA * 3),
}


def is_answering(client):
    return all(server["reachable"] for server in client.stats()["servers"])


@pytest.mark.parametrize("name", CALLS)
def test_ctrl_c_ends_a_call_and_leaves_only_whole_parcels(processes, job, name):
    with processes.frozen():
        interrupt(lambda: CALLS[name](job))
        job.buffer[:] = b"ours" * 2048
    eventually(lambda: is_answering(job.client))
    # Seals are served in order, so an interrupted one would end before these.
    job.client.free_parcels(*[job.group.put(b"x", one_server=True) for _ in range(16)])
    assert job.group.parcels() == job.listed
    assert job.client.read_parcel(job.parcel) == DATA[:8192]
    assert job.pages.read() == DATA
    job.stream.write(DATA)
    job.stream.trim()
    assert job.stream.reader().read() == DATA * 2
    job.spare.close()
    # The count also shows that the stream has not taken the signal for a reason to overflow.
    eventually(lambda: job.client.stats()["held"] == 3 * len(job.pages))
    assert job.buffer == b"ours" * 2048


@pytest.mark.parametrize("name", DESTRUCTIVE_CALLS)
def test_an_interrupted_free_can_be_repeated(processes, job, name):
    with processes.frozen():
        interrupt(lambda: DESTRUCTIVE_CALLS[name](job))
    DESTRUCTIVE_CALLS[name](job)
    with pytest.raises(keelring.ParcelGoneError):
        job.client.read_parcel(job.parcel)


def test_the_first_list_after_an_interrupted_seal_is_final(
    processes: Processes, job: SimpleNamespace
) -> None:
    # These bytes go out at once, so the seal needs no server before it begins.
    writer = job.group.writer()
    writer.write(bytes(1 << 20))
    with processes.frozen(), pytest.raises(KeyboardInterrupt, match="may exist"), signalled():
        writer.seal(key=b"late")
    listed = job.group.parcels()
    job.client.free_parcels(*[job.group.put(b"x", one_server=True) for _ in range(16)])
    job.client.close()
    with keelring.Client(job.pool_file) as other:
        assert other.join_group("job").parcels() == listed
        assert other.read_parcel(dict(listed)[b"late"]) == bytes(1 << 20)


@pytest.mark.parametrize("closes", [False, True])
@pytest.mark.parametrize("name", DESTRUCTIVE_CALLS)
def test_an_interrupted_free_outlasts_its_deadline_or_holds_up_a_close(
    processes: Processes, job: SimpleNamespace, name: str, closes: bool
) -> None:
    # Another member keeps the group from expiring.
    with keelring.Client(job.pool_file, lease=60) as other, other.join_group("job", keep=600):
        with processes.frozen():
            interrupt(lambda: DESTRUCTIVE_CALLS[name](job, timeout=30 if closes else 2.5))
            if closes:
                interrupt(job.client.close)
            time.sleep(3)

        def is_gone() -> bool:
            [outcome] = other.read_parcels([(job.parcel, 0, 4)], return_exceptions=True)
            return isinstance(outcome, keelring.ParcelGoneError)

        eventually(is_gone)


def test_the_end_of_a_block_tells_of_a_dropped_free(
    processes: Processes, job: SimpleNamespace
) -> None:
    client = keelring.Client(job.pool_file, timeout=3)
    client.read_parcel(job.parcel, timeout=30)
    with processes.frozen(), pytest.raises(keelring.BusyError, match="interrupted free"), client:
        interrupt(lambda: client.free_parcels(job.parcel))


def test_ctrl_c_in_a_short_put_names_its_parcels(job: SimpleNamespace) -> None:
    # No bytecode runs between these two, so the signal is pending as the put begins.
    calls = [_thread.interrupt_main, functools.partial(job.group.put_many, [b"rows"])]
    before = signal.signal(signal.SIGINT, signal.default_int_handler)
    try:
        with pytest.raises(KeyboardInterrupt, match="may exist") as raised:
            list(map(operator.call, calls))
    finally:
        signal.signal(signal.SIGINT, before)
    [made] = vars(raised.value)["made"]
    assert made is None or job.client.read_parcel(made) == b"rows"


class SignalAtTheEnd:
    """A native file, each of whose calls ends with Ctrl-C pending."""

    def __init__(self, native: Any) -> None:
        self.native = native

    def end(self, native: Callable[[], Any]) -> Any:
        before = signal.signal(signal.SIGINT, signal.default_int_handler)
        try:
            return list(map(operator.call, [native, _thread.interrupt_main]))
        finally:
            signal.signal(signal.SIGINT, before)

    def __getattr__(self, name: str) -> Callable[..., Any]:
        def call(*arguments: Any) -> Any:
            return self.end(functools.partial(getattr(self.native, name), *arguments))

        return getattr(self.native, name) if name in ("seek", "tell", "close") else call


@pytest.mark.parametrize("name", ["read", "read1", "readinto", "readline"])
def test_ctrl_c_at_the_end_of_a_read_keeps_the_position(job: SimpleNamespace, name: str) -> None:
    for reader in job.stream.reader(), job.client.open_parcel(job.group.put(DATA)):
        first, native = reader.read(5), reader._native
        reader._native = SignalAtTheEnd(native)
        with pytest.raises(KeyboardInterrupt):
            getattr(reader, name)(job.buffer if name == "readinto" else 1 << 20)
        reader._native = native
        assert reader.tell() == 5
        assert first + reader.read() == DATA


def interrupt_at_the_end(file: Any, data: Any, signals: type[SignalAtTheEnd]) -> None:
    native, position = file._appender, file.tell()
    file._appender = signals(native)
    with pytest.raises(KeyboardInterrupt) as raised:
        file.write(data)
    file._appender = native
    assert file.tell() == position
    interrupted = raised.value
    while isinstance(interrupted.__context__, KeyboardInterrupt):
        interrupted = interrupted.__context__
    assert vars(interrupted)["written"] == 0


def test_a_write_that_ends_with_ctrl_c_can_be_repeated(job: SimpleNamespace) -> None:
    stream, writer = job.client.stream(), job.group.writer()
    for file in stream, writer:
        interrupt_at_the_end(file, DATA, SignalAtTheEnd)
        assert file.write(bytearray(DATA)) == file.tell() == len(DATA)
        file.write(DATA)
    assert stream.reader().read() == job.client.read_parcel(writer.seal()) == DATA * 2


def test_an_interrupted_write_of_a_matrix_can_be_repeated(job: SimpleNamespace) -> None:
    writer, matrix = job.group.writer(), (ctypes.c_ubyte * 2 * 2).from_buffer_copy(b"rows")
    interrupt_at_the_end(writer, matrix, SignalAtTheEnd)
    with pytest.raises(keelring.InvalidError, match="repeat that write"):
        writer.write(type(matrix)())
    assert writer.write(matrix) == 4
    assert job.client.read_parcel(writer.seal()) == b"rows"


def test_only_the_repeat_may_follow_a_write_that_ends_with_ctrl_c(job: SimpleNamespace) -> None:
    writer, buffer = job.group.writer(), bytearray(b"rows")
    interrupt_at_the_end(writer, buffer, SignalAtTheEnd)
    buffer[:] = b"more"
    for call in lambda: writer.write(buffer), writer.seal:
        with pytest.raises(keelring.InvalidError, match="repeat that write"):
            call()
    writer.write(b"rows")
    assert job.client.read_parcel(writer.seal()) == b"rows"


class TwoSignalsAtTheEnd(SignalAtTheEnd):
    """The second signal's handler raises at its first chance, if that is inside the package."""

    SIGNALS = signal.SIGUSR1, signal.SIGUSR2

    def end(self, native: Callable[[], Any]) -> Any:
        signals = [functools.partial(_thread.interrupt_main, it) for it in self.SIGNALS]
        return list(map(operator.call, [native, *signals]))


@pytest.fixture
def two_handlers() -> Iterator[None]:
    def handler(number: int, frame: Any) -> None:
        if number == signal.SIGUSR1 or frame.f_globals["__name__"].startswith("keelring"):
            raise KeyboardInterrupt

    before = {it: signal.signal(it, handler) for it in TwoSignalsAtTheEnd.SIGNALS}
    yield
    for number, earlier in before.items():
        signal.signal(number, earlier)


@pytest.mark.usefixtures("two_handlers")
@pytest.mark.parametrize("name", ["read", "readinto", "readline", "readlines"])
def test_a_second_signal_keeps_the_position_too(job: SimpleNamespace, name: str) -> None:
    reader = job.stream.reader()
    reader._native = TwoSignalsAtTheEnd(reader._native)
    with pytest.raises(KeyboardInterrupt):
        getattr(reader, name)(job.buffer if name == "readinto" else 1 << 20)
    assert reader.tell() == 0


@pytest.mark.usefixtures("two_handlers")
@pytest.mark.parametrize("signals", [SignalAtTheEnd, TwoSignalsAtTheEnd])
def test_an_interrupted_seek_keeps_the_position(
    job: SimpleNamespace, signals: type[SignalAtTheEnd]
) -> None:
    def seek(*arguments: int) -> Any:
        reader._native = native
        return signals(native).end(functools.partial(native.seek, *arguments))

    reader = job.stream.reader()
    first, native = reader.read(5), reader._native
    reader._native = SimpleNamespace(seek=seek, tell=native.tell)
    with pytest.raises(KeyboardInterrupt):
        reader.seek(7, os.SEEK_CUR)
    assert reader.tell() == 5
    assert first + reader.read() == DATA


@pytest.mark.usefixtures("two_handlers")
def test_a_second_signal_does_not_hide_a_write(job: SimpleNamespace) -> None:
    for file in job.client.stream(), job.group.writer():
        interrupt_at_the_end(file, DATA, TwoSignalsAtTheEnd)
        with pytest.raises(keelring.InvalidError, match="interrupted write"):
            file.write(DATA)


def test_a_stream_keeps_the_chunks_that_were_in_flight(processes, job):
    reader = job.stream.reader()
    first = reader.read(4)
    with processes.frozen():
        job.stream.write(DATA[:8192])
        interrupt(job.stream.trim)
        interrupt(reader.read)
    job.stream.trim()
    assert first + reader.read() == DATA + DATA[:8192]


def test_ctrl_c_ends_a_wait_for_another_threads_call(processes, job):
    calls = [job.group.parcels, lambda: job.stream.write(DATA * 3)]
    others = [threading.Thread(target=call) for call in calls]
    with processes.frozen():
        for other in others:
            other.start()
        time.sleep(0.5)
        interrupt(lambda: job.stream.write(b"rows"))
        interrupt(job.stream.close)
        interrupt(job.group.leave)
    for other in others:
        other.join()
    assert job.group.parcels() == job.listed
    assert job.stream.reader().read() == DATA * 4


def test_an_interrupted_close_goes_on(processes, job):
    with processes.frozen():
        interrupt(job.client.close)
    with pytest.raises(keelring.ClosedError):
        job.client.stats()


def test_a_handler_that_returns_lets_the_call_go_on(processes, job):
    def thaw(*_):
        os.kill(processes.nodes[0], signal.SIGCONT)

    with processes.frozen(processes.nodes[0]), signalled(thaw):
        assert job.client.read_parcel(job.parcel) == DATA[:8192]


def test_a_handler_may_close_what_the_call_is_using(processes, job):
    def leave(*_):
        job.client.close()
        raise KeyboardInterrupt

    with processes.frozen():
        refused = pytest.raises(keelring.BusyError, match="signal handler")
        with refused, signalled(lambda *_: job.group.leave()):
            job.group.parcels()
        with pytest.raises(KeyboardInterrupt), signalled(leave):
            job.client.read_parcel(job.parcel)

    def is_closed():
        with contextlib.suppress(keelring.ClosedError):
            return not job.client.stats()
        return True

    eventually(is_closed)


def test_each_parcel_call_takes_a_timeout(processes, job):
    with processes.frozen():
        for name, call in (PARCEL_CALLS | DESTRUCTIVE_CALLS).items():
            with pytest.raises(keelring.InvalidError):
                call(job, timeout=-1)
            began = time.monotonic()
            with pytest.raises(keelring.InDoubtError if name == "seal" else keelring.BusyError):
                call(job, timeout=0.2)
            assert time.monotonic() - began < 2, name
    eventually(lambda: is_answering(job.client))


def test_a_timeout_may_be_longer_than_the_clients(processes, job):
    node = processes.nodes[0]
    with keelring.Client(processes.pool_file, timeout=0.1) as hasty, processes.frozen(node):
        threading.Timer(0.6, os.kill, [node, signal.SIGCONT]).start()
        assert hasty.read_parcel(job.parcel, timeout=30) == DATA[:8192]
