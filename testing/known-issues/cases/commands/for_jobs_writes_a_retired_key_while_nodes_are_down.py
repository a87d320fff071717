"""Promise: the commands on keys refuse an outdated file.

Symptom: while the pool's only node is stopped, `key for-jobs jobs.toml` runs with a pool file that missed the last
change of key. The wardens run, and refuse that key. The command still overwrites the jobs' file with the retired
key, with no warning. When the node is back, new jobs are locked out. The running job went on reading.

Cause: `write_for_jobs` accepts `Currency::Unknown`, even when it replaces a file with another key, and
`Currency::of` ignores wardens that refuse the key (crates/cli/src/key.rs, key/currency.rs).

Control: the node is stopped only after the command.
"""

import shutil
import signal
import time

from _pool import CONTROL, Client, Pool, main


def test() -> tuple[bool, str]:
    pool = Pool(1)
    shutil.copy(pool.file, pool.dir / "mine.toml")
    pool.must("key", "add"), pool.must("key", "retire", "--wait-s", 30), pool.await_keys()
    pool.must("key", "for-jobs", "jobs.toml")
    job = Client(pool, file=pool.dir / "jobs.toml")
    ref = job.must("put", job.must("join", "nightly", 300), "part", 1000, 1)
    if not CONTROL:
        pool.stop(pool.nodes[0], how=signal.SIGTERM)
    code, _ = pool.tell("key", "for-jobs", "jobs.toml", "--pool", "mine.toml")
    if CONTROL:
        pool.stop(pool.nodes[0], how=signal.SIGTERM)
    time.sleep(3)
    pool.start_node(0)
    got = job.patiently("read", ref, "part", seconds=10)
    new = Client(pool, file=pool.dir / "jobs.toml", may_fail=True).connected
    return got[0] != "OK" or new[
        0
    ] != "OK", f"the command gave {code}; the running job's read gives {got}, and a new job gets {new[0]}"


main(test)
