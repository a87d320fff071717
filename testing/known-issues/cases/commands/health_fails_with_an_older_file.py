"""Promise: a process with an older pool file learns of changes from any server that it still lists.

Trigger: server 2 is replaced by a new machine, and `keelring health --server 2` gets a file from before that.
See journal/bug-older-file-after-a-renumbering.md.

Control: the check uses the current file.
"""

import shutil

from _pool import CONTROL, Pool, main, until


def test() -> tuple[bool, str]:
    pool = Pool(3, size="64MiB")
    shutil.copy(pool.file, pool.dir / "older.toml")
    pool.must("server", "drain", 2)
    pool.must("server", "remove", 2, "--wait-s", 20)
    pool.stop(pool.nodes[2])
    pool.start_node(3)
    pool.must("server", "add", pool.at[3])

    file = "--pool", "pool.toml" if CONTROL else "older.toml"
    pool.must("status", *file)
    passes = until(lambda: pool.run("health", "--server", 2, *file)[0] == 0, 60)
    return not passes, f"status passes, and health says: {pool.run('health', '--server', 2, *file)[1]}"


main(test)
