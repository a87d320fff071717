"""A list is complete, or comes with an error.

A server is added with a copy of the pool file. The first server then loses its memory, and the only warden its disk.
A plain `format` with the outdated file begins a second pool, in which a job finds its group empty.

Cause: that format sees just what a first one sees (journal/bug-outdated-file-founded-a-second-pool.md).
Control: the warden keeps its disk.
"""

import shutil

import keelring
from _pool import CONTROL, Pool, main, sleep_until


def test() -> tuple[bool, str]:
    pool = Pool(1, size="16MiB", start=False)
    copy = "--pool", shutil.copy(pool.file, pool.dir / "copy.toml")
    pool.start_node(0), pool.start_node(1, spare=True)
    pool.start_warden(0, *copy)
    pool.must("format", "--seats", 16, *copy)
    assert sleep_until(lambda: pool.run("server", "add", pool.at[1], *copy)[0] == 0, 30)
    pool.must("server", "drain", 0, *copy)
    with keelring.Client(copy[1]) as client:
        client.join_group("job", keep=600).put(b"rows")
    pool.stop(pool.wardens[0]), pool.stop(pool.nodes[0])
    if not CONTROL:
        pool.wipe_warden(0)
    pool.wipe(0), pool.start_node(0), pool.start_warden(0)
    code, said = pool.run("format", "--seats", 16, "--lease-s", 30)
    if code:
        return False, said
    pool.await_wardens(1)
    count = len(keelring.Client(pool.file).join_group("job").parcels())
    return count == 0, f"in the second pool, the job lists {count} parcels"


main(test)
