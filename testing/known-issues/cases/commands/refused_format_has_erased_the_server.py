"""Promise: the wardens demand the operator's key for every change to the pool, and confirmed data is not lost.

Symptom: a pool is upgraded, and gets an operator's key by step 11 of the changelog. Somebody runs `keelring format
--force` with a client's file from before that step. The command is refused for lack of the key, but every server has
been erased, and even parcels with two copies are gone.

Cause: a format writes the region first, and asks the wardens afterwards (crates/protocol/src/admin/format.rs,
`format`). The only earlier guard is the file's own `for_jobs` line (crates/keelring/src/pool/mod.rs,
`expect_operator`).

Control: the command gets the file from `keelring key for-jobs`.
"""

import shutil
import time

from _pool import CONTROL, Client, Pool, main, until


def test() -> tuple[bool, str]:
    pool = Pool(3, old=True)
    shutil.copy(pool.file, pool.dir / "client.toml")
    job = Client(pool, old=True)
    group = job.must("join", "nightly", 3000)
    parcels = {f"part{n}": job.must("put", group, f"part{n}", 100_000, 2) for n in range(10)}
    job.end()
    pool.install_this_release()
    pool.must("upgrade"), pool.must("key", "for-jobs", "jobs.toml")
    time.sleep(3)
    code, said = pool.tell("format", "--force", "--seats", 64, "--pool", "jobs.toml" if CONTROL else "client.toml")
    if code == 0:
        return True, "the format succeeded without the operator's key"
    until(lambda: pool.run("status")[0] == 0, 60, pause=1)
    job = Client(pool)
    reads = [job.patiently("read", ref, key, seconds=5)[0] for key, ref in parcels.items()]
    return reads.count("OK") < 10, f"the format was refused, and reads of the 10 pairs give {sorted(set(reads))}"


main(test)
