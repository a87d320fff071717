"""Promise: pairs outlive any one server, a group lasts while a member runs, and a list is complete or fails.

Trigger: on one server of three, one flipped bit turns the word of a group's share from LIVE into FREE.
See journal/bug-flipped-share-word-ended-a-group.md.

Control: no bit flips.
"""

import time
from collections import Counter

import keelring
from _data import listed, put, read
from _pool import CONTROL, Pool, main
from _region import Region


def test(restarts_wardens: bool = False) -> tuple[bool, str]:
    pool = Pool(3, size="64MiB", flags=("--seats", 16))
    job = keelring.Client(pool.file, name="job")
    group, other = job.join_group("nightly", keep=3000), job.join_group("other", keep=3000)
    pairs, _ = put(group, 120, 100_000, copies=2), put(other, 10, 100_000, copies=2)
    region = Region(pool.dir / f"region{Counter(it.server for it in pairs.values()).most_common()[-1][0]}")
    share = region.share_of("nightly")
    if restarts_wardens:
        pool.stop(*pool.wardens.values())
    if not CONTROL:
        region.flip(share, 62)
    for warden in pool.warden_at if restarts_wardens else ():
        pool.start_warden(warden)
    time.sleep(15)
    reads = Counter(read(job, *it) for it in pairs.items())
    with keelring.Client(pool.file, name="later") as later:
        found = listed(later.join_group("nightly", keep=3000))
    seen = (
        f"the reads of 120 pairs gave {dict(reads)}, a new job's list gave {found}, and another group's list gave "
        f"{listed(other)}"
    )
    return reads["right"] < 120 or isinstance(found, int) and found < 120, seen


if __name__ == "__main__":
    main(test)
