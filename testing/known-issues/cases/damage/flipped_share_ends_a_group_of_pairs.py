"""Promise: a flipped bit in the allocator's own records can cost a lease, or leave pages out of use until a repair.
Pairs outlive any one server, a group lasts while a member runs, and a list is complete or fails.

Symptom: one bit flips in the word of a group's share, on one server of three. Within 10 s the wardens end that group on
all servers, although its member runs and all its parcels have two copies. Pairs that had no copy on that server are
gone too. A job that joins the name finds it empty, with no error. Every other group of the pool is `PartlyLost` for
good. `audit` then advises `format --force` for that server, and `audit --repair` mends nothing.

Cause: a share's word has no parity bit (crates/protocol/src/layout/share.rs), and LIVE and FREE differ in one bit. The
leader's periodic survey takes any word that is not LIVE for proof of a forgotten close, and flags all groups
(crates/control/src/state/groups/recovery.rs, `is_news` and `survey`).

Control: no bit flips.
"""

import time
from collections import Counter

import keelring
from _data import listed, put, read
from _pool import CONTROL, Pool, main
from _region import Region


def test() -> tuple[bool, str]:
    pool = Pool(3, size="64MiB", flags=("--seats", 16))
    job = keelring.Client(pool.file, name="job")
    group, other = job.join_group("nightly", keep=3000), job.join_group("other", keep=3000)
    pairs, _ = put(group, 120, 100_000, copies=2), put(other, 10, 100_000, copies=2)
    region = Region(pool.dir / f"region{Counter(it.server for it in pairs.values()).most_common()[-1][0]}")
    share = region.share_of("nightly")
    if not CONTROL:
        region.flip(share, 62)
    time.sleep(15)
    reads = Counter(read(job, *it) for it in pairs.items())
    with keelring.Client(pool.file, name="later") as later:
        found = listed(later.join_group("nightly", keep=3000))
    seen = (
        f"the reads of 120 pairs gave {dict(reads)}, a new job's list gave {found}, and another group's list gave "
        f"{listed(other)}"
    )
    return reads["right"] < 120 or isinstance(found, int) and found < 120, seen


main(test)
