"""Promise: a process with an older pool file learns of changes from any server that it still lists.

Trigger: a server is taken out, a new machine takes its number, and the first is added again under another number.
Jobs then connect with the earlier file. See journal/bug-older-file-after-a-renumbering.md.

Control: the first server is not added again.
"""

from _pool import CONTROL, Client, Pool, main

TRIES = 150


def test() -> tuple[bool, str]:
    pool = Pool(3, size="64MiB")
    pool.must("key", "for-jobs", "jobs.toml")
    pool.must("server", "drain", 2)
    pool.must("server", "remove", 2, "--wait-s", 20)
    pool.stop(pool.nodes[2])
    pool.wipe(2)
    for node in (3,) if CONTROL else (3, 2):
        pool.start_node(node)
        pool.tell("server", "add", pool.at[node])

    errors: list[str] = []
    for _ in range(TRIES):
        job = Client(pool, file=pool.dir / "jobs.toml", may_fail=True)
        if job.connected[0] == "UNUSABLE":
            errors.append(job.connected[2])
        job.end()
    return bool(errors), f"{len(errors)} of {TRIES} jobs with the older file were refused. {' '.join(errors[:1])}"


main(test)
