"""Promise: "A warden that restarts, also with an empty... disk, catches up before it votes or answers." docs/wardens.md
says to restart wardens one at a time, and `keelring health --warden` is the probe by which a supervisor does that.

Symptom: three wardens are replaced one at a time, each on an empty disk. The next is stopped only when the new one passes
`keelring health`. A new warden passes at the leader's first heartbeat, while its log is still empty. So the last
copy of the log is deleted: confirmed groups vanish silently, or all do, and a job that has lost nothing is PartlyLost.

Cause: crates/warden/src/replica.rs:134 reports `Follows` on `member.follows()` (member.rs:51), which is any recent
call of a leader. It asks neither for `Stage:CaughtUp` nor whether the run has taken its predecessor's vote.

--control also waits until `doctor` shows three voters up.
"""

from concurrent.futures import ThreadPoolExecutor

from _pool import *

GROUPS = 24000  # On loopback, only a large state takes longer to copy than a warden takes to start.


def test():
    import keelring

    pool = Pool(3, wardens=3)
    client = keelring.Client(pool.file, timeout=30)
    job = client.join_group("job", keep=3600)
    job.put(b"rows")

    def make(first):
        with keelring.Client(pool.file, name="planner".ljust(60, "-")) as maker:
            for number in range(first, GROUPS, 16):
                maker.join_group(f"query-{number}".ljust(64, "-"), keep=3600).leave()

    list(ThreadPoolExecutor(16).map(make, range(16)))
    attempt, end = 0, time.monotonic() + 40
    while time.monotonic() < end:
        attempt, leader = attempt + 1, pool.leader()
        for warden in sorted(pool.wardens, key=lambda it: it == leader):
            pool.stop(pool.wardens[warden], signal.SIGTERM)
            shutil.rmtree(pool.dir / f"warden{warden}")
            pool.start_warden(warden)
            if not sleep_until(lambda: pool.health(warden)[0] == 0, 120, 0.01):
                raise RuntimeError("a warden never became healthy")
            if CONTROL:
                pool.await_wardens(3, 120)
        try:
            listed = len(job.parcels())
        except keelring.LostError as error:
            listed = error
        groups = len(pool.status()["groups"])
        # `status` shows only the job if the wardens are slow to answer.
        if listed != 1 or 1 < groups <= GROUPS:
            return True, f"after rolling replacement {attempt}, {groups} of {GROUPS + 1} groups are left, and the job's list gives: {listed}"
        pool.await_wardens(3, 120)
    return False, f"after {attempt} rolling replacements the list is whole, and {groups} groups are left"


main(test)
