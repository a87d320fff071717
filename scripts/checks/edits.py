"""Plants bugs by editing a copy of the protocol's source.

A build takes far longer than the run that catches a bug. So bugs that change only the bodies of
functions share one build, in which `planted!` chooses among the versions of each body.
"""

import re
from collections import defaultdict
from functools import partial
from pathlib import Path

from . import ROOT

PROTOCOL = "crates/protocol/src"
# A function as rustfmt lays it out. One that returns an `impl` cannot choose among bodies.
FUNCTION = re.compile(
    r"^(?P<head>(?P<indent> *)(?:pub\S* )?(?:async )?fn (?:(?!-> impl|[;{}]\n).)*\{\n)(?P<body>.*?)^(?P=indent)\}\n",
    re.MULTILINE | re.DOTALL,
)

Edit = dict[str, str]  # A `file` of the protocol, a text `from` that occurs once in it, and the text `to`.
Texts = dict[str, str]  # The new text of some files.


class Outdated(Exception):
    """An edit no longer applies."""


def source(file: str) -> str:
    return (ROOT / file).read_text() if (ROOT / file).exists() else ""


def apply(edits: list[Edit]) -> Texts:
    texts: Texts = {}
    for edit in edits:
        file = f"{PROTOCOL}/{edit['file']}"
        text = texts.get(file) or source(file)
        if (found := text.count(edit["from"])) != 1:
            raise Outdated(f"{file} has `{edit['from']}` {found} times, not once")
        texts[file] = text.replace(edit["from"], edit["to"])
    return texts


def can_share(changed: Texts) -> bool:
    """Whether these files differ from the source only in the bodies of functions."""
    heads = partial(FUNCTION.sub, r"\g<head>")
    return all(heads(text) == heads(source(file)) for file, text in changed.items())


def merge(changes: dict[str, Texts]) -> Texts:
    """The files of a build that has all these bugs, each under its name."""
    bodies: dict[tuple[str, int], dict[str, str]] = defaultdict(dict)
    for name, changed in changes.items():
        for file, text in changed.items():
            for old, new in zip(FUNCTION.finditer(source(file)), FUNCTION.finditer(text), strict=True):
                if old["body"] != new["body"]:
                    bodies[file, old.start()][name] = new["body"]

    def switched(file: str, function: re.Match[str]) -> str:
        versions = bodies.get((file, function.start()), {})
        arms = "".join(f'if crate::planted!("{name}") {{\n{body}}} else ' for name, body in versions.items())
        return f"{function['head']}{arms}{{\n{function['body']}}}\n}}\n" if arms else function[0]

    return {file: FUNCTION.sub(partial(switched, file), source(file)) for file in {file for file, _ in bodies}}


def check_out(copy: Path, changed: Texts) -> None:
    """Makes `copy` the workspace with these changes. Files that stay the same are not rebuilt."""
    wanted = {copy / file: (ROOT / file).read_bytes() for file in files("Cargo.*", "*.md", "crates", "testing")}
    wanted |= {copy / file: text.encode() for file, text in changed.items()}
    for path in filter(Path.is_file, [*(copy / "crates").rglob("*"), *(copy / "testing").rglob("*")]):
        if path not in wanted:
            path.unlink()
    for path, content in wanted.items():
        if not path.exists() or path.read_bytes() != content:
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_bytes(content)


def files(*patterns: str) -> list[str]:
    """The files that match these patterns, or lie in folders that do."""
    tops = [top for pattern in patterns for top in ROOT.glob(pattern)]
    return [str(path.relative_to(ROOT)) for top in tops for path in (top, *top.rglob("*")) if path.is_file()]
