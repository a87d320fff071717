"""Promise: `key add` refuses a file that would turn TLS off (docs/operations.md).

Trigger: TLS is turned on in a running pool, and the command gets a copy of the pool file from before that.
See journal/bug-wardens-keys-were-never-compared.md.

With --control the copy is current.
"""

import shutil
import time

from _pool import CONTROL, Pool, main


def test() -> tuple[bool, str]:
    pool = Pool(servers=2, size="64MiB")
    shutil.copy(pool.file, mine := pool.dir / "mine.toml")
    shutil.copy(pool.file, new := pool.dir / "new.toml")
    new.write_text("tls = true\n" + new.read_text())
    new.rename(pool.file)
    time.sleep(4)
    if CONTROL:
        shutil.copy(pool.file, mine)
    code, said = pool.run("key", "add", "--pool", mine)
    if code != 0:
        return CONTROL or code is None, f"the command gave {code}: {said}"
    has_tls = "tls = true" in mine.read_text()
    return not has_tls, f"the command accepted a file {'with' if has_tls else 'without'} TLS: {said}"


main(test)
