"""Promise: a flipped bit in the allocator's own records can cost a lease, but no parcel.

Trigger: one bit flips in the sequence number of one client's seat. With `--serial`, the bit is in one of the seat's 32
write serials. See journal/bug-flipped-counter-passed-for-a-restore.md.

Control: no bit flips.
"""

import sys
import time
from collections import Counter

import keelring
from _data import Holder, attempt, put, read
from _pool import CONTROL, Pool, main
from _region import Region


def test() -> tuple[bool, str]:
    pool = Pool(1, size="64MiB", flags=("--seats", 16))
    region = Region(pool.dir / "region0")
    victim = Holder(pool, "a")
    victim.ask("fill 10")
    (seat,) = (it for it in range(region.seats) if region.word(4096 + 8 * it) >> 61 == 1)
    job = keelring.Client(pool.file, name="job")
    parcels, pages = put(job.join_group("nightly", keep=3000), 20, 50_000), job.grab(10, timeout=2)
    pages.write(b"x" * pages.nbytes)
    if "--serial" in sys.argv:
        serials = 4096 + 128 * region.seats + 256 * seat
        flips = [(next(at for at in range(serials, serials + 256, 8) if region.word(at)), 7)]
    else:
        flips = [(4096 + 8 * (region.seats + seat), 63)]
    for flip in [] if CONTROL else flips:
        region.flip(*flip)
    time.sleep(4)
    own = attempt(pages.read)
    victim.child.kill(), attempt(job.close)
    time.sleep(10)
    said = pool.tell("audit", "--repair")[1]
    later = attempt(keelring.Client, pool.file, name="later")
    reads = later if isinstance(later, str) else dict(Counter(read(later, *it, timeout=0.3) for it in parcels.items()))
    own = own if isinstance(own, str) else "its bytes"
    return reads != {
        "right": 20
    }, f"another client's pages gave {own}; after the repair, reads gave {reads}; {said.splitlines()[0]}"


main(test)
