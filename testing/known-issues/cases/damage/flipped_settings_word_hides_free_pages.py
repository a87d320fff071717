"""Promise: the answer is never `Empty` while a reachable page is free. A flipped bit leaves pages out of use only
until `audit --repair`, and `doctor` says what to fix.

Symptom: one bit flips in a server's settings word. The server lends nothing from then on, and a lone client is told
that the pool is empty while a third of it is free. `audit --repair` and `doctor` both pass.

Cause: the word's state has no check. The leader's periodic check of the map compares only the copy, and so leaves a
state that contradicts it until the map next changes (crates/protocol/src/map/store.rs, `publish_beside`).

Control: no bit flips.
"""

import time

from _data import Holder
from _pool import CONTROL, Pool, main
from _region import Region


def test() -> tuple[bool, str]:
    pool = Pool(3, size="64MiB", flags=("--seats", 16))
    region = Region(pool.dir / "region0")
    if not CONTROL:
        region.flip(region.SETTINGS_WORD, 63)
    time.sleep(15)
    repair, doctor = pool.tell("audit", "--repair")[0], pool.tell("doctor")[0]
    held = Holder(pool, "a").ask(f"fill {3 * region.pages}")
    seen = f"the repair gave {repair} and doctor {doctor}, and a lone client got {held} of {3 * region.pages} pages"
    return held < 3 * region.pages and doctor == 0, seen


main(test)
