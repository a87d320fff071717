"""Promise 6: any client can read a parcel. No fault is needed here.

Symptom: forty readers on one core each read 2,000 parcels of 200 healthy servers, with a timeout of 30 s. They get
only a part of those, although they get all if they take turns.

Cause, by reading: a call opens its servers a few at a time only once, and then asks for all the remaining ones at once
(crates/keelring/src/data/parcels/many/batch.rs).

--control runs the readers one after another.
"""

import os
import threading

from _parcels import reader, spread
from _pool import CORES, Pool, main


def test(control: bool) -> tuple[bool, str]:
    os.sched_setaffinity(0, CORES[1:])
    pool = Pool(200, 1, "8MiB", ("--seats", 64), cores=CORES[1:])
    file = spread(pool, 10)
    jobs = [reader(pool, file, CORES[:1]) for _ in range(40)]
    if control:
        answers = [(job.attempt("fetch(30)"), job("client.close()"))[0] for job in jobs]
    else:
        threading.Timer(60, lambda: [job.process.kill() for job in jobs]).start()
        answers = [job.answer() for job in [job.send("fetch(30)") for job in jobs]]
    read = sum(value[1].get("ok", 0) for verdict, value in answers if verdict == "ok")
    return read < 80_000, f"the readers got {read} of 80000 parcels"


main(test)
