"""Promise: `key for-jobs` refuses an outdated pool file.

Symptom: the nodes are down, and all wardens run. `key for-jobs` accepts a file that has missed `key retire`, and
puts the retired key into the jobs' file again. With `--missed-add` it accepts a file that has missed `key add`, and
takes the new key out of it.

Cause: a warden only says whether it admits the file. Its keys are not compared, as a node's are
(crates/cli/src/key/currency.rs).

Control: the nodes run.
"""

import shutil
import sys
import time

from _pool import CONTROL, Pool, main


def test() -> tuple[bool, str]:
    pool, missed_add = Pool(2), "--missed-add" in sys.argv
    steps = ["add"] if missed_add else ["add", "retire"]
    for step in steps:
        shutil.copy(pool.file, pool.dir / "mine.toml")
        pool.must("key", step), pool.must("key", "for-jobs", "jobs.toml"), time.sleep(3)
    before = (pool.dir / "jobs.toml").read_text()
    if not CONTROL:
        pool.stop(*pool.nodes.values())
    code, _ = pool.tell("key", "for-jobs", "jobs.toml", "--pool", "mine.toml")
    is_changed = before != (pool.dir / "jobs.toml").read_text()
    return is_changed, f"the command gave {code}, and the jobs' file has {'outdated' if is_changed else 'its'} keys"


main(test)
