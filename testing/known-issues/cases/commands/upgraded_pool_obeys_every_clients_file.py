"""Promise: the wardens demand the operator's key for every change to the pool.

Trigger: a pool is converted with no further step. A client's earlier file must not drain a server, and the operator's
must. See journal/bug-every-job-could-change-the-pool.md.

Control: `keelring key for-jobs` is run too.
"""

import shutil
import time

from _pool import CONTROL, Pool, main, until


def test() -> tuple[bool, str]:
    pool = Pool(3, old=True)
    shutil.copy(pool.file, pool.dir / "client.toml")
    pool.install_this_release()
    pool.must("upgrade")
    if CONTROL:
        pool.must("key", "for-jobs", "jobs.toml")
    time.sleep(3)
    code, _ = pool.tell("server", "drain", 1, "--pool", "client.toml")
    is_drained = bool(until(lambda: pool.status()["servers"][1]["draining"], 3))
    is_broken = code in (0, None) or is_drained
    if not is_broken:
        pool.must("server", "drain", 1)
    return is_broken, f"a drain with a client's earlier file gives {code}, and the server is draining: {is_drained}"


main(test)
