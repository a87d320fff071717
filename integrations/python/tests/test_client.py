"""Connecting, closing, threads and `fork`."""

import ctypes
import os
import pickle
import signal
import subprocess
import sys
import threading
import traceback
from concurrent.futures import ThreadPoolExecutor

import pytest
from conftest import COMMAND, POOL_SIZE, eventually, is_all_free

import keelring

pytestmark = pytest.mark.filterwarnings("ignore:.*fork.*:DeprecationWarning")


def test_bad_arguments_name_the_remedy(pool, tmp_path):
    with pytest.raises(FileNotFoundError, match="keelring up"):
        keelring.Client(tmp_path / "missing.toml")
    (tmp_path / "bad.toml").write_text("name = ")
    with pytest.raises(keelring.InvalidError, match="bad pool file"):
        keelring.Client(tmp_path / "bad.toml")
    for timeout in -1, float("nan"), float("inf"), 1e18:
        with pytest.raises(keelring.InvalidError, match="give seconds"):
            pool.connect(timeout=timeout)
    for options in dict(size=0), dict(size=2**60), dict(servers=0):
        with pytest.raises(keelring.InvalidError):
            keelring.LocalPool(**options)
    with pytest.raises(keelring.InvalidError, match="no server 2"):
        pool.stop_server(2)


def test_a_local_pool_fits_a_small_machine():
    script = """
import keelring, pytest
with keelring.LocalPool(servers=2) as pool, pool.connect() as client:
    assert 2**24 < pool.size < 2**26
    client.grab(pool.size // 4096, timeout=30).write(bytes(pool.size))
with pytest.warns(RuntimeWarning, match="choose a smaller pool"):
    keelring.LocalPool(2**30).close()
"""
    if subprocess.run(["unshare", "-Urm", "true"]).returncode:
        pytest.skip("this machine allows no private mount")
    shell = 'mount -t tmpfs -o size=128m none /dev/shm && TMPDIR=/dev/shm exec "$0" -c "$1"'
    subprocess.run(["unshare", "-Urm", "sh", "-c", shell, sys.executable, script], check=True)


@pytest.mark.parametrize("kind", ["pages", "stream", "parcel"])
def test_a_local_pool_runs_for_as_long_as_anything_uses_it(kind):
    pool, data = keelring.LocalPool(POOL_SIZE), os.urandom(2**21)
    pool_file, client = pool.pool_file, pool.connect()
    del pool
    assert pool_file.exists()
    if kind == "pages":
        source = client.grab(len(data) // keelring.PAGE_SIZE)
        source.write(data)
    elif kind == "stream":
        with client.stream() as stream:
            stream.write(data)
            source = stream.reader()
        del stream
    else:
        source = client.open_parcel(client.join_group("job", keep=600).put(data))
    del client
    assert pool_file.exists() and source.read() == data
    del source
    assert not pool_file.exists()


def test_a_grab_that_is_larger_than_the_pool_is_invalid(client):
    with pytest.raises(keelring.InvalidError):
        client.grab(POOL_SIZE // keelring.PAGE_SIZE + 1)


def test_errors_keep_their_type_when_pickled(client):
    with client.grab(1), pytest.raises(keelring.PoolFullError) as raised:
        client.grab(POOL_SIZE // keelring.PAGE_SIZE)
    copy = pickle.loads(pickle.dumps(raised.value))
    assert (type(copy), str(copy)) == (keelring.PoolFullError, str(raised.value))


def test_closing_a_client_closes_all_that_it_made(pool):
    with pool.connect() as client:
        pages, stream, group = client.grab(9), client.stream(), client.join_group("job")
        stream.write(bytes(2**21))
        reader, writer = stream.reader(), group.writer()
    client.close()
    assert is_all_free(pool)
    calls = [client.grab, pages.read, reader.read, stream.tell, writer.seal, group.parcels]
    for call in calls:
        with pytest.raises(keelring.ClosedError):
            call()


def test_a_process_may_exit_with_everything_open():
    script = """
import keelring
pool = keelring.LocalPool(2**24)
client = pool.connect()
pages, stream, group = client.grab(), client.stream(), client.join_group("job")
stream.write(bytes(2**21))
reader, writer = stream.reader(), group.writer()
print(pool.pool_file)
"""
    ended = subprocess.run([sys.executable, "-c", script], capture_output=True, text=True)
    assert (ended.returncode, ended.stderr) == (0, "")
    assert not os.path.exists(ended.stdout.strip())


def test_closing_under_busy_threads_gives_errors_and_no_wrong_bytes(pool):
    client, rounds = pool.connect(), [0] * 6

    def work(number):
        with pytest.raises(keelring.ClosedError):
            while True:
                data = bytes([number, rounds[number] % 256]) * 300_000
                with client.grab(150) as pages, client.stream() as stream:
                    pages.write(data)
                    stream.write(data)
                    assert pages.read(size=len(data)) == stream.reader().read() == data
                rounds[number] += 1

    with ThreadPoolExecutor(len(rounds)) as threads:
        workers = [threads.submit(work, number) for number in range(len(rounds))]
        try:
            eventually(lambda: min(rounds) >= 5 or any(worker.done() for worker in workers))
        finally:
            client.close()
        for worker in workers:
            worker.result()
    eventually(lambda: is_all_free(pool))


def test_other_threads_run_while_a_call_waits():
    script = "import keelring; pool = keelring.LocalPool(2**24); print(pool.pool_file); input()"
    pipes = dict(stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    with subprocess.Popen([sys.executable, "-u", "-c", script], **pipes) as server:
        client = keelring.Client(server.stdout.readline().strip())
        pages = client.grab()
        # Python now never takes the GIL from a thread, so the other one can run only if the read
        # releases it. That thread must resume the server before the read gives up.
        interval = sys.getswitchinterval()
        sys.setswitchinterval(1000)
        try:
            may_resume = threading.Event()

            def resume():
                may_resume.wait()
                server.send_signal(signal.SIGCONT)

            thread = threading.Thread(target=resume)
            thread.start()
            server.send_signal(signal.SIGSTOP)
            os.waitid(os.P_PID, server.pid, os.WSTOPPED)
            may_resume.set()
            pages.read()
        finally:
            sys.setswitchinterval(interval)
            thread.join()
            client.close()
            server.communicate("\n")


def test_the_lease_survives_a_thread_that_keeps_the_gil(processes):
    # The warden has a process of its own, and the pause outlasts this lease.
    line = [COMMAND, "format", "--pool", processes.pool_file, "--force", "--lease-s", "4"]
    subprocess.run(line, check=True)
    with keelring.Client(processes.pool_file) as client, client.grab() as pages:
        pages.write(b"kept")
        ctypes.PyDLL(None).sleep(6)  # A call through PyDLL keeps the GIL.
        assert pages.read(size=4) == b"kept"
        assert client.stats()["leases_lost"] == 0


def test_only_an_explicit_close_reports_a_server_that_is_gone() -> None:
    with keelring.LocalPool(2**24) as pool, pool.connect() as client, pool.connect() as other:
        held = [client.grab(), other.grab()]
        pool.stop_server(0)
        with pytest.raises(keelring.UnreachableError):
            other.close()
    del held


def test_a_silent_server_and_then_an_empty_one_give_typed_errors():
    with keelring.LocalPool(2**24) as pool, pool.connect() as client:
        pages = client.grab()
        pool.stop_server(0)
        with pytest.raises(keelring.UnreachableError):
            pages.read()
        pool.replace_server(0)
        eventually(lambda: client.stats()["leases_lost"] == 1)
        with pytest.raises(keelring.LeaseLostError):
            pages.read()
        eventually(lambda: client.stats()["servers"][0]["reachable"])


def test_a_read_of_a_parcel_reports_a_lost_lease_once(pool, client, group):
    reference = group.put(b"rows")
    for lost, server in enumerate([0, 1], start=1):
        pool.replace_server(server)
        eventually(lambda lost=lost: client.stats()["leases_lost"] == lost)
        with pytest.raises(keelring.LeaseLostError):
            client.read_parcel(reference)
    with pytest.raises(keelring.ParcelGoneError):
        client.read_parcel(reference)


def test_a_forked_child_is_refused_and_harms_nothing(pool, client, group):
    pages, stream, reference = client.grab(), client.stream(), group.put(b"shared")
    pages.write(b"parent")
    stream.write(b"x" * 2**21)
    reader, writer = stream.reader(), group.writer()
    inherited = [pages, reader, stream, writer, client, pool]

    if (child := os.fork()) == 0:
        try:
            signal.signal(signal.SIGALRM, signal.SIG_DFL)
            signal.alarm(60)
            calls = [client.grab, pages.read, reader.read, stream.tell, writer.seal, group.close]
            for call in [*calls, pool.audit]:
                with pytest.raises(keelring.ForkedError):
                    call()
            for thing in inherited:
                thing.close()
            del pages, stream, reader, writer, inherited, calls, call, thing
            with keelring.Client(pool.pool_file) as own:
                assert own.read_parcel(reference) == b"shared"
        except BaseException:
            traceback.print_exc()
            os._exit(1)
        os._exit(0)

    assert os.waitpid(child, 0)[1] == 0
    assert pages.read(size=6) == b"parent"
    assert reader.read() == b"x" * 2**21
    assert client.read_parcel(reference) == b"shared"
