"""Promise: a node that refuses to start has changed nothing.

Symptom: a start on a copy with --assume-current is refused, here for lack of room. The original, which is still the latest
state, is then refused as well: it "has missed a later run", and the message offers to delete it.

Cause: `Region::open` calls `supersede_others` before the start can fail. --control leaves the refused start out.
"""
from _volumes import *

def test():
    pool = Pool(1, size="32MiB")
    pool.stop(pool.nodes[0], TERM)
    (small := pool.dir / "small").mkdir(), sh("mount", "-t", "tmpfs", "-o", "size=16M", "none", small), pool.mounts.append(small)
    sh("cp", "-a", pool.region(0), small / "r")
    assert CONTROL or not pool.start_node(0, "--assume-current", "--populate", region=small / "r", may_refuse=True)
    return not pool.start_node(0, may_refuse=True), pool.log("node0").splitlines()[-1:] or "the original starts"

main(test)
