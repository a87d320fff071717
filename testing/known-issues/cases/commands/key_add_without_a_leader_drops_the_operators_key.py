"""Promise: `key add` "asks the nodes and the wardens, and refuses a file that has missed an earlier change"
(docs/operations.md).

Symptom: the wardens' leader has just died. `key add` accepts a file from before the operator's key, and says to
copy it to every warden. After that, a file without the operator's key drains a server.

Cause: `Currency::of` skips the check if no warden leads at that instant, and still answers `Current`
(crates/cli/src/key/currency.rs). `key for-jobs` then draws a second operator's key in the same way.

Control: the leader lives.
"""

import os
import time

from _pool import CONTROL, Pool, main


def test() -> tuple[bool, str]:
    pool = Pool(2)
    pool.copy_without_operators_key("mine.toml"), pool.copy_without_operators_key("client.toml")
    os.chmod(pool.dir / "mine.toml", 0o600)
    if not CONTROL:
        pool.stop(pool.wardens[pool.leader()])
    code, _ = pool.tell("key", "add", "--pool", "mine.toml")
    if code == 0:
        os.rename(pool.dir / "mine.toml", pool.file)
    time.sleep(6)
    drained, _ = pool.tell("server", "drain", 1, "--pool", "client.toml")
    return drained == 0, f"key add gave {code}, and a drain without the operator's key then gave {drained}"


main(test)
