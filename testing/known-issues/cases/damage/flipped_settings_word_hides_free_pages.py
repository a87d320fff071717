"""Promise: the answer is never `Empty` while a reachable page is free.

Trigger: one flipped bit makes a server's settings word say that the server was removed. A lone client then takes every
page of the pool. See journal/bug-flipped-settings-word-hid-free-pages.md.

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
