"""Promise: `key for-jobs` refuses an outdated pool file.

Trigger: the nodes are down, all wardens run, and the file has missed `key retire`. With `--missed-add` it has missed
`key add`. See journal/bug-wardens-keys-were-never-compared.md.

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
