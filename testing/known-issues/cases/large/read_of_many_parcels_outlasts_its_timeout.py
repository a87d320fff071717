"""docs/parcels.md: a call on stored data waits for a silent server until its deadline, and no longer.

A client that is cut off from 200 servers reads 60,000 small parcels with one call and a timeout of 1 s. The call takes
many times as long. It is not waiting: it is computing.

Cause: the inner loop of `for_each` (crates/keelring/src/data/parcels/many.rs) never looks at the deadline. An attempt
stops at the first server that it cannot use (crates/protocol/src/client/parcels/remote.rs), and the loop then begins
again with all parcels. So one round costs servers times parcels.

With --no-cut, a new client sometimes meets the same in a healthy pool, because it has no seats yet. --control reads 400
parcels.
"""

import sys

import _parcels
import _pool
from _pool import Pool, setting


def test(control: bool) -> tuple[bool, str]:
    pool = Pool(setting("servers", 200), 1, "12MiB", ("--seats", 64))
    job = _parcels.reader(pool, _parcels.spread(pool, 2 if control else setting("count", 300)))
    "--no-cut" in sys.argv or pool.net.cut(["c"])
    took, outcomes = job("fetch(1)")
    return took > 3, f"a read with a timeout of 1 s took {took} s, and gave {outcomes}"


_pool.main(test)
