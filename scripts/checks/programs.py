"""Builds test programs, so that they can be run many times without cargo."""

import json
import os
import shlex
import shutil
import subprocess
import sys
from functools import cache
from pathlib import Path
from typing import NamedTuple

from . import ROOT


class Program(NamedTuple):
    crate: str  # Its crate's folder, from the top of the workspace.
    name: str
    path: str
    folder: Path


def parse(workspace: Path, messages: str) -> list[Program]:
    """The test programs that cargo's messages name."""
    programs = []
    for message in map(json.loads, messages.splitlines()):
        if message.get("executable") and message["profile"]["test"]:
            folder = Path(message["manifest_path"]).parent
            crate = str(folder.relative_to(workspace))
            programs.append(Program(crate, message["target"]["name"], message["executable"], folder))
    return sorted(programs)


def compile_tests(workspace: Path, *options: str) -> str:
    command = ["cargo", "test", "--quiet", "--no-run", "--message-format=json-render-diagnostics", *options]
    built = subprocess.run(command, cwd=workspace, capture_output=True, text=True)
    if built.returncode != 0:
        sys.exit(f"{built.stderr}\nThe tests in {workspace} do not compile.")
    return built.stdout


def build(workspace: Path, *options: str) -> list[Program]:
    return parse(workspace, compile_tests(workspace, *options))


@cache
def ordinary() -> list[Program]:
    """All of the workspace's tests. Under scripts/test they are already built, and cargo may be busy."""
    if messages := os.environ.get("TEST_PROGRAMS"):
        return parse(ROOT, Path(messages).read_text())
    return build(ROOT, "--workspace", "--locked")


def build_for_steps() -> None:
    """Builds all tests at once, so that they share one build of each crate, and gives each a command."""
    Path(os.environ["TEST_PROGRAMS"]).write_text(compile_tests(ROOT, "--profile=ci", "--workspace", "--locked"))
    commands = Path(os.environ["TESTS"])
    shutil.rmtree(commands, ignore_errors=True)
    commands.mkdir()
    for program in ordinary():
        command = commands / f"{program.folder.name}.{program.name}"
        folder, path = shlex.quote(str(program.folder)), shlex.quote(program.path)
        command.touch(0o755, exist_ok=False)
        command.write_text(f'#!/bin/sh\ncd {folder} && CARGO_MANIFEST_DIR=$PWD exec {path} --quiet "$@"\n')


if __name__ == "__main__":
    build_for_steps()
