"""Promise: `key add` refuses a file that has missed an earlier change (docs/operations.md).

Trigger: the nodes run, no warden answers, and the file is from before the operator's key.
See journal/bug-wardens-keys-were-never-compared.md.

Control: the wardens run.
"""

import os
import time

from _pool import CONTROL, Pool, main


def test() -> tuple[bool, str]:
    pool = Pool(2)
    pool.copy_without_operators_key("mine.toml"), pool.copy_without_operators_key("client.toml")
    os.chmod(pool.dir / "mine.toml", 0o600)
    if not CONTROL:
        pool.stop(*pool.wardens.values())
    code, _ = pool.tell("key", "add", "--pool", "mine.toml")
    if code == 0:
        os.rename(pool.dir / "mine.toml", pool.file)
    if not CONTROL:
        for warden in range(3):
            pool.start_warden(warden)
    time.sleep(8)
    drained, _ = pool.tell("server", "drain", 1, "--pool", "client.toml")
    return drained == 0, f"key add gave {code}, and a drain without the operator's key then gave {drained}"


main(test)
