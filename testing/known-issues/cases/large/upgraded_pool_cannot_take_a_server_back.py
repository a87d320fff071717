"""Promise: a server may be drained, removed and added again (docs/operations.md), also after an upgrade.

Symptom: a pool of 320 servers with long, unlike names does that at level 13. After `keelring upgrade` the removal still
succeeds, but adding the same address fails with "the pool's map is full", and no limit is set that could be unset.

Cause: `expect_room_for_repairs` (protocol/src/map/room.rs) refuses any growth of a map that is beyond the new bound,
and a reservation counts as growth even if it is for a removed server's number and address. Removed entries keep their
room.

`--control` leaves the upgrade out.
"""

import os
import random
import time

import _pool
from _pool import Pool, say

OLD, NEW = os.environ["KEELRING_PREVIOUS"] + "/13/bin/keelring", _pool.BIN


def name(i: int) -> str:
    chance = random.Random(i)
    return ".".join("".join(chance.choices("abcdefghijklmnopqrstuvwxyz", k=k)) for k in (61, 62, 62, 61))


class HalfUpgraded(Pool):
    """Its nodes are of this release from the start, which saves their restarts."""

    def start(self, name: str) -> None:
        before, _pool.BIN = _pool.BIN, NEW if name[0] == "n" else _pool.BIN
        super().start(name)
        _pool.BIN = before


def test(control: bool) -> tuple[bool, str]:
    _pool.BIN = OLD
    pool = HalfUpgraded(320, 1, "6MiB", ("--seats", 16), name=name)
    _pool.BIN = NEW
    pool.kill("w0"), pool.start("w0")

    def cycle(server: int) -> tuple[int, str]:
        pool.until("server", "drain", server)
        pool.until("server", "remove", server)
        for _ in range(3):
            time.sleep(1)
            code, said = pool.run("server", "add", pool.address(server))
            if not code:
                break
        return code, said.strip()[-110:]

    if (first := cycle(1))[0]:
        raise RuntimeError(f"the addition fails at level 13: {first[1]}")
    say("at level 13, the server was added again")
    if not control:
        pool.until("upgrade", seconds=60)
    code, said = cycle(2)
    return bool(code), f"the addition of a removed server gives {code}: {said}"


_pool.main(test)
