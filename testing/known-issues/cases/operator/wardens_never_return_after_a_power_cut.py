"""Promise: "After every machine has lost power, the wardens format the servers, and bring their limits and servers back,
whatever the pool file says." allows an older file while it lists one server of the pool.

Symptom: two of three servers were replaced in good order. The wardens still have the first pool file, which lists
one present server, and have run and restarted well with it. After a power cut, all three present servers are up and
blank, and all three wardens have current disks. They never get a leader, and nothing is formatted. Their advice,
`warden remove --force`, is refused too.

Cause: crates/warden/src/census.rs:102-113 counts half of the servers of the pool *file* (seeker.rs:113 reads the
rolls through the reclaimer's pool, which blank servers cannot correct), and not of the map in the wardens' own log.

--control gives the wardens the latest file.
"""

from _pool import *


def test():
    pool = Pool(3, wardens=0)
    shutil.copy(pool.file, pool.dir / "wardens.toml")

    def start_wardens():
        for warden in range(3):
            pool.start_warden(warden, "--pool", "wardens.toml")

    start_wardens()
    pool.await_wardens(3)
    pool.must("limit", 1234)
    for new in 3, 4:
        pool.start_node(new, spare=True)
        pool.must("server", "add", pool.at[new])
    for old in 0, 1:
        pool.must("server", "drain", old)
        pool.must("server", "remove", old, "--wait-s", 20)
        pool.stop(pool.nodes.pop(old), signal.SIGTERM)
    if CONTROL:
        shutil.copy(pool.file, pool.dir / "wardens.toml")

    # The older file is good enough for a cold start.
    for warden in pool.wardens.values():
        pool.stop(warden)
    start_wardens()
    pool.await_wardens(3)

    for child in [*pool.wardens.values(), *pool.nodes.values()]:
        pool.stop(child)
    for node in 2, 3, 4:
        pool.wipe(node)
        pool.start_node(node, spare=True)
    start_wardens()
    began = time.monotonic()
    if sleep_until(lambda: pool.run("status")[0] == 0 and "1,234" in pool.run("limit")[1], 70, 1):
        return False, f"the pool was back after {time.monotonic() - began:.0f} s"
    print(pool.log("warden0"), pool.run("status")[1], pool.run("doctor")[1], pool.run("warden", "remove", "--force")[1], sep="\n")
    return True, "70 s after the power came back, the wardens have formatted no server"


main(test)
