"""Promise: the answer is never `Empty` while a reachable page is free.

Trigger: one flipped bit lowers a lane's tail. After 15 s, a lone client takes every page of the pool.

Cause: the leader does not raise a tail again, since a lower counter is also the evidence of a restore. So the lane's
last batches are hidden until somebody gives to that lane. See journal/1400-every-word-of-a-region.md.

Control: no bit flips.
"""

import time

from _data import Holder
from _pool import CONTROL, Pool, main
from _region import Region


def test() -> tuple[bool, str]:
    pool = Pool(1, size="64MiB", wardens=1, flags=("--seats", 16))
    region = Region(pool.dir / "region0")
    tail = region.heads + 8
    batches = region.word(tail) - region.word(region.heads)
    bit = max(it for it in range(batches.bit_length()) if region.word(tail) >> it & 1)
    if not CONTROL:
        region.flip(tail, bit)
    time.sleep(15)
    held = Holder(pool, "a").ask(f"fill {region.pages}")
    return held < region.pages, f"a lone client lacks {region.pages - held} of {region.pages} pages"


main(test)
