"""Promise: a retired key admits nobody, and with a file for jobs no command changes the pool.

Trigger: the key is changed as the guide says, and the earlier operator's key is put into a job's file.
See journal/bug-every-job-could-change-the-pool.md.

Control: the job's file is used as it is.
"""

import time

from _pool import CONTROL, Pool, main


def test() -> tuple[bool, str]:
    pool = Pool(3)
    leaked = next(it for it in pool.file.read_text().splitlines() if it.startswith("operator_key"))
    pool.must("key", "add"), pool.must("key", "retire"), time.sleep(2), pool.await_keys()
    pool.must("key", "for-jobs", "jobs.toml")
    if not CONTROL:
        jobs = pool.dir / "jobs.toml"
        jobs.write_text(jobs.read_text().replace("for_jobs = true", leaked))
    code, _ = pool.tell("server", "drain", 1, "--pool", "jobs.toml")
    return code == 0, f"after the change of key, a drain with the earlier operator's key gives {code}"


main(test)
