"""Promise: a flipped bit in the allocator's own records can cost a lease, but no server and no parcel.

Trigger: one of three wardens is paused while short jobs come and go, so that a seat's generation rises by over half a
lap. One bit of a lane's counter flips, and the warden wakes. See journal/bug-joins-passed-for-a-rollback.md.

With --control no bit flips.
"""

import signal
import time
from collections import Counter

import keelring
from _data import attempt, put, read
from _pool import CONTROL, Pool, main, note
from _region import Region


def test() -> tuple[bool, str]:
    pool = Pool(1, size="64MiB", flags=("--seats", 16))
    region = Region(pool.dir / "region0")
    with keelring.Client(pool.file, name="job") as job:
        group = job.join_group("nightly", keep=3000)
        parcels = put(group, 20, 50_000)
        group.leave()
        # A pool that has been in use has high counters.
        while region.word(region.heads + 8) < 4096:
            job.grab(8192, timeout=5).return_confirmed()

    def words() -> dict[int, int]:
        return {it: region.word(4096 + 8 * it) for it in range(region.seats)}

    early = [keelring.Client(pool.file, name="early") for _ in range(6)]
    time.sleep(2)
    follower = pool.wardens[(pool.leader() + 1) % 3]
    follower.send_signal(signal.SIGSTOP)
    began, before = time.monotonic(), words()
    counters = [region.word(region.heads + 8 * it) for it in range(2 * region.lanes)]
    for it in early:
        it.close()
    taken = [seat for seat, word in before.items() if word >> 61 == 1]
    jobs = 0
    while not any(9000 < generation(words()[it]) - generation(before[it]) & 0x3FFF for it in taken):
        keelring.Client(pool.file, name="short").close()
        jobs += 1
    time.sleep(1)
    tail = region.heads + 8
    note(counters, [region.word(region.heads + 8 * it) for it in range(2 * region.lanes)])
    if not CONTROL:
        region.flip(tail, region.word(tail).bit_length() - 1)
    follower.send_signal(signal.SIGCONT)
    took = time.monotonic() - began
    time.sleep(6)
    said = pool.run("audit", "--repair")[1]
    later = attempt(keelring.Client, pool.file, name="later")
    reads = later if isinstance(later, str) else dict(Counter(read(later, *it) for it in parcels.items()))
    return reads != {"right": 20}, f"after {jobs} jobs in {took:.0f} s, reads gave {reads}; {said.splitlines()[0]}"


def generation(word: int) -> int:
    return word >> 44 & 0x3FFF


main(test)
