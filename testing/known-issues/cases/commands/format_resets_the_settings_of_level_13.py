"""Promise: a repeated format never resets the pool's settings (docs/rare-cases.md).

Trigger: every server of a pool of level 13 is blank, and its wardens cannot tell the settings. This release's `format`
must demand both --lease-s and --seats, and must work with them. See journal/bug-format-needed-the-settings-again.md.

Control: the first format has both flags.
"""

import _pool
from _pool import CONTROL, Pool, main

NEW, _pool.BIN = _pool.BIN, _pool.LEVEL_13_BIN


def test() -> tuple[bool, str]:
    pool = Pool(2, flags=("--seats", 16, "--lease-s", 7))
    pool.stop(*pool.nodes.values())
    for node in pool.at:
        pool.wipe(node), pool.start_node(node)
    for flags in () if CONTROL else ("--seats 16", "--seats 16 --server 1", "--lease-s 7"):
        code, said = pool.tell("format", *flags.split(), binary=NEW)
        if code == 0 or "give both --lease-s and --seats" not in said:
            return True, f"a format with {flags} gave {code}: {said}"
    code, said = pool.tell("format", "--seats", 16, "--lease-s", 7, binary=NEW)
    return code != 0, f"a format with both flags gave {code}: {said}"


main(test)
