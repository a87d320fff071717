"""Promise: `recover` keeps all parcels. Afterwards every group is partly lost, but can be listed for its survivors.

Symptom: a drain moves some groups onto an upgraded server whose places for clients are all taken. The wardens lose
their logs, and `recover` runs. Those groups have lost their names and keep times: a job that joins one gets a new
group, and even `list_surviving` has none of its parcels, although all of them are still in the pool.

Cause: an upgraded server has more places than labels (crates/protocol/src/layout/areas.rs, `labelled`), and the mover
puts a group's only share into such a place.

Control: the pool was made by this release.
"""

import time

from _pool import CONTROL, Client, Pool, main


def test() -> tuple[bool, str]:
    pool = Pool(2, old=not CONTROL, flags=("--seats", 2, "--parcel-slots", 160))
    if not CONTROL:
        pool.install_this_release()
        pool.must("upgrade")
    job, names = Client(pool), [f"job{n}" for n in range(76)]
    for name in names:
        job.must("put", job.must("join", name, 30_000), name, 1000, 1)
    job.end()
    pool.must("server", "drain", 1), pool.must("server", "remove", 1, "--wait-s", 60)
    pool.stop(*pool.wardens.values())
    for warden in pool.warden_at:
        pool.wipe_warden(warden), pool.start_warden(warden)
    time.sleep(2)
    pool.must("recover")
    job = Client(pool)
    empty = sum(name not in job.listing(job.must("join", name, 30_000), "survivors")[1] for name in names)
    return empty > 0, f"after the recovery, {empty} of {len(names)} groups list no survivor"


main(test)
