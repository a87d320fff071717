"""Promise (docs/operations.md, Sizing): a warden needs 300 files, plus three for each server and four for each client.

Trigger: a rack of 12 of 25 servers is silent until its pairs have been repaired, and returns. The leader then has
thousands of parts to free on each of them. See journal/bug-sweep-ran-the-leader-out-of-files.md.

With --control the wardens may have 4,096 files.
"""

import os
import resource
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from _pool import Pool, attempt, main, now, until

RACK, SERVERS, PAIRS = 12, 25, 120_000


def trial(control: bool) -> tuple[bool, str]:
    racks = ["a"] * RACK + ["b"] * (SERVERS - RACK)
    pool = Pool(
        servers=SERVERS, wardens=3, size="200MiB", flags=("--seats", 300, "--parcel-slots", 40_000), racks=racks
    )
    limit = 4096 if control else 300 + 3 * SERVERS + 4
    for warden in pool.wardens.values():
        resource.prlimit(warden.pid, resource.RLIMIT_NOFILE, (limit, limit))
    began = now()

    def used() -> list[int]:
        return [it.get("parcel_slots_used") or 0 for it in pool.status()["servers"]]

    def fill(_: int) -> None:
        with pool.client() as client:
            group = client.join_group("job", keep=600)
            for _ in range(8):
                group.put_many([b""] * 250, copies=2)

    with ThreadPoolExecutor(6) as threads:
        list(threads.map(fill, range(PAIRS // 2000)))
    # So each pair has a copy in the first rack, and now a third rack has room for its repair.
    for at in range(RACK, SERVERS, 2):
        pool.run("server", "rack", at, "c")
    print(now() - began, used(), flush=True)
    for at in range(RACK):
        pool.nodes[at].send_signal(signal.SIGSTOP)
    until(lambda: sum(used()[RACK:]) >= 2 * PAIRS, 120, "the repair", pause=1)
    time.sleep(2)
    print(now() - began, used(), flush=True)
    peak = [0, 0, 0]

    def watch() -> None:
        while True:
            for at, warden in pool.wardens.items():
                with suppress(OSError):
                    peak[at] = max(peak[at], len(os.listdir(f"/proc/{warden.pid}/fd")))
            time.sleep(0.02)

    calls: list[tuple[float, str]] = []

    def work() -> None:
        with pool.client() as client:
            while True:
                asked = now()
                outcome = attempt(lambda name: client.join_group(name).close(), f"small {asked}")
                calls.append((round(now() - asked, 2), repr(outcome)))
                time.sleep(0.1)

    threading.Thread(target=watch, daemon=True).start()
    threading.Thread(target=work, daemon=True).start()
    time.sleep(3)
    for at in range(RACK):
        pool.nodes[at].send_signal(signal.SIGCONT)
    is_swept = until(lambda: sum(used()) < 2 * PAIRS + 500, 40, pause=1)
    print(now() - began, used(), flush=True)
    ended = [it.returncode for it in pool.wardens.values() if it.poll() is not None]
    lines = [it for at in range(3) for it in pool.log(f"warden{at}").splitlines() if "open files" in it]
    print("the slowest joins and closes:", sorted(calls)[-3:], *lines[:3], sep="\n")
    seen = f"the wardens had up to {peak} of {limit} files; swept: {is_swept}; ended: {ended}; {len(lines)} complaints"
    return bool(ended or lines or max(peak) >= limit), seen


main(trial)
