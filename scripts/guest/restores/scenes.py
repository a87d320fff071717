"""Restores the guest of a real memory node with its RAM. `scripts/restore-test` runs this.

scenes.py COMMAND LIBRARY BACKPORTS
"""

import os
import sys
import tempfile
import time
from collections.abc import Callable
from contextlib import closing
from pathlib import Path

import harness
from guest import PORT, Guest, pack
from harness import Client, Group, attempt, free_port, run

CURES = "VMClock", "--never-restored", "KEELRING_NEVER_RESTORED=1"
KEEP_S = 3600


def start_node(guest: Guest, flags: str = "") -> str:
    """Gives what the node says until it listens or has ended."""
    place = f"--server 0 --relayed --listen 0.0.0.0:{PORT}"
    guest.run(f"keelring memnode {place} --region /memory/region --size 32MiB --threads 1 {flags}")
    return guest.until("listening|exit")


def eventually(step: Callable[[], object]) -> object:
    """An emulated guest on a busy machine can be silent for long enough to fail any call."""
    for _ in harness.ticks(60, 0.2):
        try:
            return step()
        except RuntimeError:
            continue
    return step()


def seal(key: bytes) -> None:
    def step() -> None:
        with closing(Client()) as client:
            group = Group(client, "job", KEEP_S)
            group.put_on(0, key)
            group.leave()

    eventually(step)


def keys() -> set[bytes]:
    """What a new client lists."""
    with closing(Client()) as client:
        group = Group(client, "job", KEEP_S)
        status, found = group.list()
        harness.must(status)
        group.leave()
        return set(found)


def refusal() -> str:
    """Why a new client gets no list."""
    try:
        found = keys()
    except RuntimeError as error:
        return str(error)
    raise AssertionError(f"a new client lists {found}")


def close_partly_lost_group() -> None:
    """The wardens remember the group, so its list must say that parcels are lost, and must show none."""
    with closing(Client()) as client:
        group = Group(client, "job", KEEP_S)
        status, found = group.list()
        assert status != "OK" and not found, (status, found)
        if status != "GONE":
            raise RuntimeError(f"the list gave {status}")
        harness.must(group.close())


def seal_around_a_snapshot(guest: Guest) -> None:
    """The long lease is for the sake of a slow guest."""
    eventually(lambda: run("format", "--seats", 64, "--lease-s", 60, "--force"))
    seal(b"before")
    guest.order("savevm old")
    seal(b"after")


def a_restore_stops_the_node_and_a_pause_does_not(guest: Guest) -> None:
    assert start_node(guest).startswith("listening")
    seal_around_a_snapshot(guest)
    assert "watches VMClock's" in str(eventually(lambda: run("doctor")))
    guest.order("stop")
    time.sleep(2)
    guest.order("cont")
    assert eventually(keys) == {b"before", b"after"}

    # A load that loses nothing, as a live migration is, keeps the data for the operator.
    for order in "stop", "savevm latest", "loadvm latest", "cont":
        guest.order(order)
    assert "was restored" in guest.until("exit 1")
    assert "--assume-current" in start_node(guest)
    assert start_node(guest, "--assume-current").startswith("listening")
    assert eventually(keys) == {b"before", b"after"}

    guest.order("loadvm old")
    assert "UNREACHABLE" in refusal()
    assert "was restored" in guest.until("exit 1")
    assert start_node(guest, "--never-restored").endswith("exit 1\n")

    guest.run("rm /memory/region")
    guest.until("exit 0")
    assert start_node(guest).startswith("listening")
    eventually(lambda: run("format", "--seats", 64, "--lease-s", 30, "--force"))
    eventually(close_partly_lost_group)
    assert eventually(keys) == set()


def a_guest_without_vmclock_serves_only_on_its_operators_word(guest: Guest) -> None:
    said = start_node(guest)
    for _ in harness.ticks(60):
        told = [said, refusal(), attempt("doctor")[1], attempt("format")[1]]
        if all(cure in text for cure in CURES for text in told):
            return
    raise AssertionError(f"not everybody is told both cures: {told}")


def a_node_that_ignores_the_hypervisor_gives_an_old_list(guest: Guest) -> None:
    """So the restore of the first scene does take a seal back, and only the hypervisor's word refuses it."""
    assert start_node(guest, "--vmclock none --never-restored").startswith("listening")
    seal_around_a_snapshot(guest)
    guest.order("loadvm old")
    assert eventually(keys) == {b"before"}


def play(scene: Callable[[Guest], None], has_vmclock: bool, command: Path, backports: Path) -> None:
    began = time.monotonic()
    with tempfile.TemporaryDirectory(prefix="keelring-restore-") as directory:
        os.chdir(directory)
        run("init", f"127.0.0.1:{(port := free_port())}")
        pack(backports, command, Path("pool.toml"))
        with closing(Guest(backports, port, has_vmclock)) as guest:
            guest.until_booted()
            warden = harness.serve("warden", "--dir", "warden")
            try:
                scene(guest)
            finally:
                warden.kill()
    print(f"ok  {scene.__name__} ({time.monotonic() - began:.0f} s)", flush=True)


def main(command: Path, library: Path, backports: Path) -> None:
    os.environ.pop("KEELRING_POOL", None)
    harness.use(str(library), str(command))
    scenes = [
        (a_restore_stops_the_node_and_a_pause_does_not, True),
        (a_guest_without_vmclock_serves_only_on_its_operators_word, False),
        (a_node_that_ignores_the_hypervisor_gives_an_old_list, True),
    ]
    harness.finish([harness.in_process(play, *scene, command, backports) for scene in scenes])


if __name__ == "__main__":
    main(*(Path(argument).resolve() for argument in sys.argv[1:]))
