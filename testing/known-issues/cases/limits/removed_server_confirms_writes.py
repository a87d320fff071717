"""Promise: a job is cut off with server 0. After `remove --force` has succeeded, its new puts are
confirmed, and are lost. --control leaves the removal out.
Cause: crates/protocol/src/admin/remove.rs:60 waits for no stamp of that node to expire.
"""
from _pool import *


def test(control):
    pool = Pool(3)
    member = pool.client().join_group("job", keep=600, timeout=20)
    job = Job(pool, "n0")
    job("fill(group := client.join_group('job', keep=600), servers=range(3))")
    cut = pool.net.cut(["n0"])
    if not control:
        pool.run("server", "drain", 0)
        pool.run("server", "remove", 0, "--force", *(["--yes"] if "--yes" in pool.run("server", "remove", "-h")[1] else []))
    time.sleep(4)
    if isinstance(made := job("attempt(fill, group, 10)"), Refusal):
        return False, f"the puts gave {made}"
    pool.net.heal(cut)
    time.sleep(3)
    seen = read_all(pool.client(), made, patience=10)
    return set(seen) != {"whole"}, f"the puts that were confirmed behind the cut are {seen}"


main(test)
