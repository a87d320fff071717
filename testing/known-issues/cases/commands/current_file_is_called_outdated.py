"""Promise: `key for-jobs` writes the jobs' file from the operator's current file (docs/operations.md, steps 2 and 4).

Symptom: one of two nodes was down during a change of key, and comes back with its old file. `key for-jobs`, `key
retire --force` and `key add` call the current file "out of date", and advise "a copy of the file that the nodes and
wardens have". All wardens have it. The first two have no override, and no message names the node.

Cause: `Currency::of` takes a tie among the nodes for a refusal, and gives the wardens no vote
(crates/cli/src/key/currency.rs).

Control: the node comes back with the current file.
"""

import shutil
import signal
import time

from _pool import CONTROL, Pool, main


def test() -> tuple[bool, str]:
    pool = Pool(2)
    shutil.copy(pool.file, pool.dir / "old.toml")
    pool.stop(pool.nodes[1], how=signal.SIGTERM)
    pool.must("key", "add"), pool.must("key", "retire", "--force")
    pool.start_node(1, *(() if CONTROL else ("--pool", "old.toml")))
    time.sleep(3)
    code, said = pool.tell("key", "for-jobs", "jobs.toml")
    return code != 0, f"the command gave {code}: {said}"


main(test)
