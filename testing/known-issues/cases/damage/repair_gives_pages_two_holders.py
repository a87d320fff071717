"""Promise: a flipped bit in the allocator's own records gives no page two holders.

Trigger: a server has had one group, whose parcels have made its table grow. One flipped bit turns its count of used
places into zero, and an operator runs `audit --repair`. The group is closed, and two clients fill the server.
See journal/bug-repair-freed-intact-parcels.md.

Control: no bit flips.
"""

import time

import keelring
from _data import Holder, attempt, put, read
from _pool import CONTROL, Pool, main, note
from _region import Region


def test() -> tuple[bool, str]:
    pool = Pool(1, size="64MiB", flags=("--seats", 16))
    with keelring.Client(pool.file, name="job") as job:
        parcels = put(job.join_group("nightly", keep=3000), 2000, 1000)
    region = Region(pool.dir / "region0")
    if region.word(region.places_used) != 1:
        raise RuntimeError("the count of used places is not where it was")
    if not CONTROL:
        region.flip(region.places_used, 0)
    time.sleep(2)
    pool.tell("audit")
    pool.tell("audit", "--repair")
    with keelring.Client(pool.file, name="job") as job:
        note("reads:", {read(job, *it) for it in parcels.items()})
        note("close:", attempt(job.join_group("nightly", keep=3000).close, timeout=10))
    time.sleep(2)
    first, second = Holder(pool, "a"), Holder(pool, "b")
    held = [first.ask(f"fill {region.pages - 1000}"), second.ask(f"fill {2 * region.pages}")]
    foreign = first.ask("check") + second.ask("check")
    seen = (
        f"two clients hold {held[0]} and {held[1]} of {region.pages} pages, and {foreign} of those have the other's "
        "bytes"
    )
    return foreign > 0 or sum(held) > region.pages, seen


main(test)
