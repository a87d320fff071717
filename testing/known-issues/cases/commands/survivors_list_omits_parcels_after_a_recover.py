"""Promise: a list of the surviving parcels leaves out only the lost ones, and visits nothing while a server is
silent that may have an only copy. `recover` keeps all parcels.

Symptom: a machine with a server and the only warden dies, and the operator runs `recover --lost 0`. The other two
servers share a rack, so the pairs keep one copy for now. While one node is stopped for a restart, a list of the
survivors succeeds with about half of the parcels. Once the node is back, it has all of them again.

Cause: the rebuilt log never had a share on the lost server, so `Exposure::lost` stays empty
(crates/control/src/state/cold_start.rs `rebuild`, groups/recovery.rs `survey`). `last_copies_on` is then empty, and
`may_skip` (crates/protocol/src/client/parcels/groups/listing.rs) skips the silent server as if each root had a twin.

Control: the warden keeps its directory. The list then gives Busy while the node is stopped.
"""

import signal
import time

from _pool import CONTROL, Client, Pool, main


def test() -> tuple[bool, str]:
    pool = Pool(3, wardens=1)
    for server, rack in enumerate("abb"):
        pool.must("server", "rack", server, rack)
    job = Client(pool)
    group = job.must("join", "job", 600)
    refs = {f"k{n}": job.must("put", group, f"k{n}", 5000, 2) for n in range(40)}
    job.end()
    pool.stop(pool.nodes[0], pool.wardens[0]), pool.wipe(0)
    if not CONTROL:
        pool.wipe_warden(0)
    pool.start_warden(0), time.sleep(2), pool.must("recover", "--lost", 0)
    job = Client(pool)
    group, seen = job.must("join", "job", 600), []
    for server in 1, 2:
        assert job.listing(group, "survivors")[1] == refs
        pool.stop(pool.nodes[server], how=signal.SIGTERM)
        status, listed, _ = job.listing(group, "survivors", seconds=0)
        seen.append((status, len(listed)))
        pool.start_node(server), time.sleep(3)
    assert all(job.must("read", ref, key) == "right" for key, ref in refs.items())
    return any(
        status == "OK" and count < 40 for status, count in seen
    ), f"all 40 parcels can be read; beside a stopped node the lists of survivors gave {seen}"


main(test)
