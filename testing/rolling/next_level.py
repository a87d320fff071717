#!/usr/bin/env -S python3 -B
"""Builds a made-up next release in target/next-level. It differs from this one in the wire, the log and the region.

- On a connection of level 15, the node's verdict has one more word.
- At level 15, the wardens' log has one more table.
- Where level 15 is in use, each batch has a tag beside its count. This release takes such a batch for corrupt.

Two variables serve the test. KEELRING_UNCHECKED commits the level as if an old client had joined just after the
check, and KEELRING_HASTY plants the bug that a region does not outlast old seats.
"""

import subprocess
import sys
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
sys.path.insert(0, str(ROOT / "scripts"))

from checks import TARGET  # noqa: E402
from checks.edits import check_out  # noqa: E402

EDITS = [
    ("verbs/src/level.rs", "NEWEST: Level = Level(14)", "NEWEST: Level = Level(15)"),
    (
        "verbs/src/handshake/answering.rs",
        "    terms.say(stream, words",
        "    if terms.level.0 >= 15 { terms.link.over(&mut *stream).write_all(&[15; 8]).await?; }\n"
        "    terms.say(stream, words",
    ),
    (
        "verbs/src/handshake/greeting.rs",
        "    let verdict: [u8; 80]",
        "    if terms.level.0 >= 15 { assert_eq!(receive::<8>(&mut terms.link.over(&mut *stream)).await?, [15; 8]); }\n"
        "    let verdict: [u8; 80]",
    ),
    ("control/src/state/mod.rs", "    has_guessed: Row<bool>,", "    has_guessed: Row<bool>, commands: Row<u64>,"),
    ("control/src/state/mod.rs", "        fenced_everywhere,\n", "        fenced_everywhere, commands,\n"),
    (
        "control/src/state/mod.rs",
        "let outcome = self.obey(command);",
        "let outcome = self.obey(command); if self.map.level().0 >= 15 { *self.commands += 1; }",
    ),
    (
        "protocol/src/lease/commit.rs",
        "layout.append_body(slot, word.stamp, ids, out)",
        "let start = out.len(); layout.append_body(slot, word.stamp, ids, out);"
        "if conn.level_in_use().0 >= 15 { layout.tag_body(slot, word.stamp, &mut out[start..]) }",
    ),
    ("protocol/src/layout/body.rs", "let count = reader.u32()", "let count = reader.u32().map(|it| it & 0xffff)"),
    (
        "protocol/src/layout/body.rs",
        "impl Layout {",
        """impl Layout {
        pub(crate) fn tag_body(&self, slot: u32, stamp: Stamp, body: &mut [u8]) {
            body[6..8].copy_from_slice(&[0xfe, 0xf4]);
            let sum = checksum([self.format_id, slot.into(), stamp.0.into()], &body[4..]);
            body[..4].copy_from_slice(&sum.to_le_bytes());
        }""",
    ),
    (
        "keelring/src/admin/levels.rs",
        "&& !levels(&now)?",
        '&& std::env::var("KEELRING_UNCHECKED").is_err() && !levels(&now)?',
    ),
    ("control/src/leader/levels.rs", "if seats.iter()", 'if std::env::var("KEELRING_HASTY").is_ok() || seats.iter()'),
]


def main() -> None:
    changed: dict[str, str] = {}
    for name, old, new in EDITS:
        file = f"crates/{name}"
        text = changed.get(file) or (ROOT / file).read_text()
        if text.count(old) != 1:
            sys.exit(f"{file} must have {old!r} once; bring {__file__} up to date")
        changed[file] = text.replace(old, new)
    copy = TARGET / "next-level"
    check_out(copy, changed)
    build = ["cargo", "build", "--quiet", "--locked", "-p", "keelring-cli", "-p", "keelring-ffi"]
    subprocess.run([*build, f"--target-dir={copy / 'target'}"], cwd=copy, check=True)


if __name__ == "__main__":
    main()
