"""Runs the tests that must catch a planted bug."""

import os
import re
import signal
import subprocess
from collections.abc import Iterator
from typing import NamedTuple

from .bugs import SIMULATOR, Bug
from .programs import Program

# The longest suite takes a few minutes on one core. A bug that keeps its tests from ending is not caught.
SECONDS_MAX = 1200


class Pin(NamedTuple):
    """Where a bug shows: a scene and its seed, or a test program and its test."""

    place: str
    case: str


class Catch(NamedTuple):
    pin: Pin
    how: str


class Inconclusive(Exception):
    """The tests said nothing about the bug."""


def run(program: Program, planted: str, arguments: list[str], **variables: str) -> str:
    """What a test program prints with this bug."""
    env = {name: value for name, value in os.environ.items() if name != "SEED"}
    env |= {"KEELRING_PLANTED": planted, "CARGO_MANIFEST_DIR": str(program.folder), **variables}
    with subprocess.Popen(
        [program.path, "--quiet", *arguments],
        cwd=program.folder,
        env=env,
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        errors="replace",
        process_group=0,
    ) as process:
        try:
            output = process.communicate(timeout=SECONDS_MAX)[0]
        except subprocess.TimeoutExpired:
            os.killpg(process.pid, signal.SIGKILL)
            raise Inconclusive(f"its tests did not end within {SECONDS_MAX} s") from None
    if "test result:" not in output:
        raise Inconclusive(f"{program.name} ended with status {process.returncode}:\n{output[-2000:]}")
    return output


def simulate(programs: list[Program], planted: str, scene: str, **seed: str) -> Catch | None:
    """Only a broken promise counts. A rare path that is no longer reached does not."""
    suites = next(program for program in programs if (program.crate, program.name) == (SIMULATOR, "suites"))
    output = run(suites, planted, ["--ignored", "--exact", "chosen"], SCENE=scene, **seed)
    if broken := re.search(r"a promise was broken: (\w+).*?--suite (\S+) --trace (\d+)`", output, re.DOTALL):
        return Catch(Pin(broken[2], broken[3]), broken[1])
    return None


def failures(program: Program, planted: str, *arguments: str) -> Iterator[Catch]:
    output = run(program, planted, list(arguments))
    for test, said in re.findall(r"^---- (\S+) stdout ----\n(.*?)(?=^---- |^failures:)", output, re.M | re.S):
        if program.crate != SIMULATOR:
            yield Catch(Pin(program.name, test), "it fails")
        elif how := re.search(r"a promise was broken: (\w+)|a figure is too high: (.*)", said):
            yield Catch(Pin(program.name, test), how[1] or how[2])


def try_pin(programs: list[Program], bug: Bug, pin: Pin, planted: str) -> Catch | None:
    if bug.suite:
        is_ours = pin.place.split("/")[0] == bug.suite.split("/")[0]
        return simulate(programs, planted, pin.place, SEED=pin.case) if is_ours else None
    for program in programs:
        if (program.crate, program.name) == (bug.crate, pin.place) and bug.test in pin.case:
            return next(failures(program, planted, "--exact", pin.case), None)
    return None


def search(programs: list[Program], bug: Bug, stale: Pin | None) -> Catch | None:
    """Tries the scene that last caught the bug, the one that its entry names, and then their whole suite."""
    if not bug.suite:
        ours = (program for program in programs if program.crate == bug.crate)
        return next((catch for program in ours for catch in failures(program, bug.name, bug.test)), None)
    suite = bug.suite.split("/")[0]
    last = stale.place if stale and stale.place.startswith(f"{suite}/") else bug.suite
    scenes = dict.fromkeys([last, bug.suite, suite])
    return next(filter(None, (simulate(programs, bug.name, scene) for scene in scenes)), None)
