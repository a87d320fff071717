"""The wheel's `keelring` command runs and inspects a pool."""

import json
import signal
import subprocess
import sys

from conftest import COMMAND

import keelring


def run(*words, **options):
    return subprocess.run([COMMAND, *words], capture_output=True, text=True, timeout=60, **options)


def test_up_serves_a_client_and_ends_with_its_processes(processes):
    folder = processes.pool_file.parent
    with keelring.Client(processes.pool_file) as client, client.join_group("job") as group:
        assert client.read_parcel(group.put(b"rows")) == b"rows"
        status = json.loads(run("status", "--json", cwd=folder).stdout)
        assert [(each["name"], each["pages"]) for each in status["groups"]] == [("job", 1)]
    processes.up.send_signal(signal.SIGINT)
    # The children share this pipe, so it ends only when they all have.
    processes.up.communicate(timeout=60)
    assert processes.up.returncode == 0
    assert not processes.pool_file.exists()


def test_failures_have_their_exit_codes(tmp_path):
    missing = run("status", cwd=tmp_path)
    assert missing.returncode == 1 and "pool.toml" in missing.stderr
    unknown = run("stats")
    assert unknown.returncode == 2 and "Usage: keelring" in unknown.stderr


def test_the_module_is_the_command():
    output = subprocess.check_output([sys.executable, "-m", "keelring", "--version"], text=True)
    assert output.startswith("keelring ")


def test_no_file_of_the_command_takes_the_place_of_a_closed_standard_error() -> None:
    script = """
import os, keelring.__main__ as command
command.run_command = lambda *_: print(os.readlink("/proc/self/fd/2"), os.get_inheritable(2))
command.main()
"""
    line = ["sh", "-c", 'exec "$@" <&- 2>&-', "sh", sys.executable, "-c", script]
    assert subprocess.check_output(line, text=True) == "/dev/null True\n"
