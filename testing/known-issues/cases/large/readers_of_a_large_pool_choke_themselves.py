"""Promise 6: any client can read a parcel, and a call ends by its deadline. No fault is needed here.

A job has 4,000 parcels of four bytes on 400 healthy servers, as after the first stage of a shuffle. One reader needs
under a second of processor time for all of them. Eight readers on one core, who start together, get almost nothing in
15 s, and their calls can go on for minutes past that timeout.

Cause: a read asks for seats on all of its servers at once (crates/protocol/src/client/parcels/remote.rs), and can use a
server only for 0.7 s after a renewal. The background thread's review costs as much as it has seats, and it outranks the
caller. Once it is late, each attempt stops at the first server whose lease is not valid just then, and begins again
without a look at the deadline (crates/keelring/src/data/parcels/many.rs). Each attempt asks for all seats anew, so the
load never ends. --control runs the same readers one after another.
"""

import os
import threading
from collections import Counter

import _parcels
import _pool
from _pool import CORES, Pool, setting


def test(control: bool) -> tuple[bool, str]:
    os.sched_setaffinity(0, CORES[1:])
    pool = Pool(setting("servers", 400), 1, "8MiB", ("--seats", 64), cores=CORES[1:])
    file = _parcels.spread(pool, 10)
    jobs = [_parcels.reader(pool, file, CORES[:1]) for _ in range(setting("readers", 8))]
    threading.Timer(60, lambda: [job.process.kill() for job in jobs]).start()
    if control:
        answers = [(job.attempt("fetch(15)"), job("client.close()"))[0] for job in jobs]
    else:
        answers = [job.answer() for job in [job.send("fetch(15)") for job in jobs]]
    ended = [value for verdict, value in answers if verdict == "ok"]
    outcomes, longest = sum((Counter(it[1]) for it in ended), Counter()), max((it[0] for it in ended), default=0)
    return outcomes["ok"] < 4000 * len(jobs) or longest > 17, (
        f"of {len(jobs)} calls with a timeout of 15 s, {len(jobs) - len(ended)} had not ended after 60 s; the others "
        f"took up to {longest} s, and gave {dict(outcomes)}"
    )


_pool.main(test)
