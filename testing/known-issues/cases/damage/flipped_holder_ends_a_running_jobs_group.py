"""Promise: a group lasts while any member runs.

Trigger: a job has one seat, and one bit of its id flips in that seat's holder word.
See journal/bug-flipped-holder-word-hid-a-member.md.

Control: no bit flips.
"""

import time
from collections import Counter

import keelring
from _data import listed, put, read
from _pool import CONTROL, Pool, main
from _region import Region


def test() -> tuple[bool, str]:
    pool = Pool(1, size="64MiB", flags=("--seats", 16))
    region, job = Region(pool.dir / "region0"), keelring.Client(pool.file, name="job")
    group = job.join_group("nightly", keep=4)
    parcels = put(group, 20, 50_000)
    time.sleep(2)
    (seat,) = (it for it in range(region.seats) if region.word(4096 + 8 * it) >> 61 == 1)
    if not CONTROL:
        region.flip(4096 + 8 * (2 * region.seats + seat), 60)
    time.sleep(50)
    reads = dict(Counter(read(job, *it) for it in parcels.items()))
    return reads != {"right": 20}, f"the running job's reads gave {reads}, and its list gave {listed(group)}"


main(test)
