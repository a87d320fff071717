"""docs/operations.md: after a reboot the wardens format a server with "the same address, --region, and machine id".

Symptom: a region is moved to another path of its machine, with a truthful --assume-current, and the leader sees it there.
After the next reboot (here: a new pod) the server stays out: "its node has another machine or another --region".

Cause: `news` in admin/leader/tending.rs records a format's place anew only if the lifetime differs too.

--control does not move it. --uuid makes each start a new pod, as the tests do, which hides the bug.
"""
from _volumes import *

def test():
    pool = Pool(3, size="32MiB", start=False)
    (pod := pool.dir / "pod").write_text("one")
    flags = "--ends-with-pod", "/proc/sys/kernel/random/uuid" if "--uuid" in sys.argv else pod
    for it in range(3):
        pool.start_node(it, *flags)
    pool.must("format", "--seats", 64), pool.start_warden(0), pool.await_wardens(1), time.sleep(2)
    pool.stop(pool.nodes[0], TERM)
    region = pool.region(0)
    if not CONTROL:
        sh("cp", "-a", region, region := pool.dir / "moved"), pool.wipe(0)
    pool.start_node(0, *flags, "--assume-current", region=region)
    time.sleep(5), pool.must("doctor")
    pool.stop(pool.nodes[0]), region.unlink(), pod.write_text("two"), pool.start_node(0, *flags, region=region)
    is_back = sleep_until(lambda: pool.run("audit", "--server", 0)[0] == 0, 35, 1)
    return not is_back, pool.log("warden0").splitlines()[-1]

main(test)
