"""The lists of planted bugs, and the checks that they agree with the source."""

import re
import sys
import tomllib
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import Any

from . import ROOT
from .edits import PROTOCOL, Edit, files, source

SIMULATOR = "testing/sim"
# The modules of the protocol whose unit tests can stand in for a suite.
MODULES = {"policy", "connection", "detector"}


@dataclass
class Bug:
    """An entry of testing/planted. A `suite` or scene must catch it, or else a `test` of a `crate`."""

    name: str
    suite: str = ""
    crate: str = SIMULATOR
    test: str = ""
    edits: list[Edit] = field(default_factory=list)

    def __post_init__(self) -> None:
        if self.suite in MODULES:
            self.suite, self.crate, self.test = "", "crates/protocol", self.suite


def planted() -> list[Bug]:
    lists = [tomllib.loads(path.read_text()) for path in sorted((ROOT / "testing/planted").rglob("*.toml"))]
    return [Bug(**entry) for entries in lists for entry in entries.get("mutant", [])]


def without_numbers() -> list[Bug]:
    """A bug for each of the policy's numbers, which gives that number a value with no effect."""
    file = "base/tuning.rs"
    numbers = re.findall(r"(pub const (\w+): \w+ =)([^;]*;)", source(f"{PROTOCOL}/{file}"))
    listed = tomllib.loads(source("scripts/tuning.toml"))
    if odd := set(listed) ^ {name for _, name, _ in numbers}:
        sys.exit(f"{file} and scripts/tuning.toml differ in: {' '.join(odd)}")
    bugs = []
    for head, name, value in numbers:
        test = listed[name]["test"]
        edits = [{"file": file, "from": head + value, "to": f"{head} {listed[name]['without']};"}]
        bugs.append(Bug(name, suite=test, edits=edits) if test in MODULES else Bug(name, test=test, edits=edits))
    return bugs


def without_rules() -> list[Bug]:
    """A bug for each of the policy's rules."""
    return [
        Bug(name, "policy", edits=[{"file": f"client/policy/{file}", "from": on, "to": off}])
        for file, rules in tomllib.loads(source("scripts/rules.toml")).items()
        for name, (on, off) in rules.items()
    ]


def mismatches(bugs: list[Bug]) -> Iterator[str]:
    """How the lists differ from the uses of `planted!`."""
    code = "".join(source(file) for file in files("crates", "testing") if file.endswith(".rs"))
    used = set(re.findall(r'planted!\(\s*"([^"]*)"', re.sub(r"(?m)^ *//.*", "", code)))
    listed = {bug.name for bug in bugs if not bug.edits}
    yield from (f"{name} is listed twice" for name, count in Counter(bug.name for bug in bugs).items() if count > 1)
    yield from (f"{name} is in the code, but has no entry without edits" for name in sorted(used - listed))
    yield from (f"{name} is listed, but is not in the code" for name in sorted(listed - used))


def leaks() -> Iterator[str]:
    """The manifests that could turn the feature `planted` on in something other than a test."""

    def enables(value: Any) -> bool:
        if isinstance(value, dict):
            return any(enables(inner) for key, inner in value.items() if key not in ("dev-dependencies", "planted"))
        return any(map(enables, value)) if isinstance(value, list) else str(value).split("/")[-1] == "planted"

    for file in files("Cargo.toml", "crates/*/Cargo.toml", "testing/*/Cargo.toml", "integrations/*/*.toml"):
        manifest = tomllib.loads(source(file))
        manifest.get("workspace", {}).pop("exclude", None)
        if enables(manifest):
            yield f"{file} turns the feature `planted` on outside [dev-dependencies]"
