"""Promise: one flipped bit in a server's records does not stop the pool.

Trigger: one bit flips in a server's mark, just as the warden restarts. A new job then joins a group.

Cause: only a leader that has seen the sound mark can tell a flip from a decision that its log has forgotten.
See journal/1400-every-word-of-a-region.md.

Control: no bit flips.
"""

import keelring
from _data import attempt, put
from _pool import CONTROL, Pool, main, until
from _region import Region


def test() -> tuple[bool, str]:
    pool = Pool(1, size="32MiB", wardens=1, flags=("--seats", 16))
    job, region = keelring.Client(pool.file, name="job"), Region(pool.dir / "region0")
    put(job.join_group("nightly", keep=3000), 5, 50_000)
    pool.stop(pool.wardens[0])
    if not CONTROL:
        region.flip(region.MARK_WORD, 20)
    pool.start_warden(0)
    with keelring.Client(pool.file, name="later", timeout=3) as later:
        joins = bool(until(lambda: not isinstance(attempt(later.join_group, "new"), str), 15))
    asks = "keelring recover" in pool.tell("doctor")[1]
    return asks or not joins, f"a new job joins: {joins}; doctor asks for a recover: {asks}"


main(test)
