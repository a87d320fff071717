"""Promise: a flipped bit in the allocator's own records costs no parcel, and an intact group can be listed.

Trigger: one flipped bit sets `is_damaged` in the word of a group's share. The leader then has 15 s to mend it.

Cause: that looks like another flip in a share that a repair has really damaged.
See journal/bug-flipped-share-word-ended-a-group.md.

Control: no bit flips.
"""

import time
from collections import Counter

import keelring
from _data import listed, put, read
from _pool import CONTROL, Pool, main
from _region import Region

IS_DAMAGED = 61


def test() -> tuple[bool, str]:
    pool = Pool(1, size="32MiB", wardens=1, flags=("--seats", 16))
    job = keelring.Client(pool.file, name="job")
    group = job.join_group("nightly", keep=3000)
    parcels, region = put(group, 20, 50_000), Region(pool.dir / "region0")
    if not CONTROL:
        region.flip(region.share_of("nightly"), IS_DAMAGED)
    time.sleep(15)
    reads, found = Counter(read(job, *it) for it in parcels.items()), listed(group)
    return found != 20, f"{reads['right']} of 20 parcels are intact, and the list gave {found}"


main(test)
