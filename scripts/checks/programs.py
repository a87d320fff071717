"""Builds test programs, so that they can be run many times without cargo."""

import json
import os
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


def build(workspace: Path, *options: str) -> list[Program]:
    command = ["cargo", "test", "--quiet", "--no-run", "--message-format=json-render-diagnostics", *options]
    built = subprocess.run(command, cwd=workspace, capture_output=True, text=True)
    if built.returncode != 0:
        sys.exit(f"{built.stderr}\nThe tests in {workspace} do not compile.")
    return parse(workspace, built.stdout)


@cache
def ordinary() -> list[Program]:
    """All of the workspace's tests. Under scripts/test they are already built, and cargo may be busy."""
    if messages := os.environ.get("TEST_PROGRAMS"):
        return parse(ROOT, Path(messages).read_text())
    return build(ROOT, "--workspace", "--locked")
