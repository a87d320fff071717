"""Promise: a group lasts while any member runs. A group that has ended stays so, and joining its name makes a new one.
`recover` marks only the groups that exist.

Trigger: a group expires while one server is paused. The wardens lose their disks, the server returns, and `recover`
surveys it last. The next job of that name stores a pair. See journal/bug-rebuild-revived-an-ended-group.md.

Control: the wardens keep their disks.
"""

import signal
import time

import keelring
from _data import data, listed, put, read
from _pool import CONTROL, Pool, main, until


def test() -> tuple[bool, str]:
    pool = Pool(4, size="64MiB", flags=("--seats", 16), start=False)
    # The slowest server is surveyed last.
    pool.start_node(0), pool.start_node(1), pool.start_node(3), pool.start_node(2, "--latency-us", 2000)
    for warden in pool.warden_at:
        pool.start_warden(warden)
    pool.must("format", "--seats", 16)
    with keelring.Client(pool.file, name="job") as job:
        old = put(job.join_group("nightly", keep=8), 400, 100_000, copies=2)
    pool.nodes[2].send_signal(signal.SIGSTOP)
    if not until(lambda: not any(it["name"] == "nightly" for it in pool.status()["groups"]), 40):
        raise RuntimeError("the group did not expire")
    time.sleep(3)
    pool.stop(*pool.wardens.values())
    pool.nodes[2].send_signal(signal.SIGCONT)
    for warden in pool.warden_at:
        CONTROL or pool.wipe_warden(warden)
        pool.start_warden(warden)
    if not until(lambda: pool.run("recover")[0] == 0, 40):
        raise RuntimeError("the wardens did not recover")
    time.sleep(1)

    job = keelring.Client(pool.file, name="next")
    group, other = job.join_group("nightly", keep=8), job.join_group("other", keep=8)
    new = group.put(data("new", 1000), copies=2)
    before = read(job, "new", new), listed(other)
    back = sum(read(job, *it) == "right" for it in old.items())
    time.sleep(15)
    after = read(job, "new", new), listed(other)
    seen = (
        f"{back} expired pairs could be read; within 15 s the running job's new pair went from {before[0]} to "
        f"{after[0]}, "
        f"and another new group's list from {before[1]} to {after[1]}"
    )
    return back > 0 or after != ("right", 0), seen


main(test)
