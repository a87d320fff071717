"""Promise: a list has all of a group's parcels, or comes with an error, and a drain loses no parcel.

Trigger: one bit flips.
- By default it is in the word that says how far the parcel table has grown.
- With `--share` it is in the group's id in the word of its share.
- With `--drain` the first flip is followed by `server drain` and `server remove`.

See journal/bug-flipped-extent-shortened-a-list.md and journal/bug-flipped-share-word-ended-a-group.md.

Control: no bit flips.
"""

import sys
import time
from collections import Counter

import keelring
from _data import listed, put, read
from _pool import CONTROL, Pool, main
from _region import Region


def test() -> tuple[bool, str]:
    pool = Pool(1, size="64MiB", flags=("--seats", 16))
    with keelring.Client(pool.file, name="job") as job:
        parcels = put(job.join_group("nightly", keep=3000), 2000, 1000)
    region = Region(pool.dir / "region0")
    used = region.word(region.EXTENT) >> 20 & 0xFFFFF
    if not used:
        raise RuntimeError("the table has not grown")
    if not CONTROL:
        region.flip(
            *(region.share_of("nightly"), 5) if "--share" in sys.argv else (region.EXTENT, 19 + used.bit_length())
        )
    if "--share" not in sys.argv:
        time.sleep(12)
    if "--drain" in sys.argv:
        pool.start_node(1)
        pool.must("server", "add", pool.at[1])
        pool.must("server", "drain", 0)
        pool.tell("server", "remove", 0, "--wait-s", 60)
    with keelring.Client(pool.file, name="job") as job:
        found = listed(job.join_group("nightly", keep=3000))
        reads = Counter(read(job, *it) for it in parcels.items())
    is_short = isinstance(found, int) and found < len(parcels)
    return is_short or reads[
        "ParcelGoneError"
    ], f"the list of 2000 parcels gave {found}, and their reads gave {dict(reads)}"


main(test)
