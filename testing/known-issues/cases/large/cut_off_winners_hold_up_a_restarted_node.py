"""Promise: a restarted node serves within 1 s a client that reaches it and the other servers, also with no warden.

Symptom: the warden is down, and node 0 of 16 restarts. Eight readers reach only that node, and one reaches everything.
The healthy reader waits a second more for each cut-off reader that wins the draw before it.

Cause: the callers draw lots for who confirms the node, with one winner a second, whether or not the winner can reach
another server (crates/protocol/src/client/driver/catch_up.rs, `leave_to_others`).

--control leaves the cut out.
"""

import json
import time
from pathlib import Path

import keelring
from _parcels import CLIENT, reader, spread
from _pool import Job, Pool, each, main, now


def test(control: bool) -> tuple[bool, str]:
    pool, waits = Pool(16, 1, "8MiB", ("--seats", 64)), []
    for _ in range(10):
        file = Path(spread(pool, 20))
        if first := [it for it in json.loads(file.read_text()) if keelring.ParcelRef(it).server == 0][:1]:
            break
    file.write_text(json.dumps([first[0]]))
    pool.kill("w0")
    for _ in range(5):
        healthy, others = reader(pool, str(file)), [Job(pool, "b", CLIENT) for _ in range(8)]
        each(others, f"begin({str(file)!r})")
        time.sleep(2.5)
        cut = control or pool.net.cut(["b"], [pool.ip(i) for i in range(1, 16)])
        pool.kill("n0")
        for job in others:
            job.send("fetch(12)")
        healthy.send("fetch(12), now()")
        time.sleep(0.5)
        pool.start("n0")
        began = now()
        (_, outcomes), at = healthy.value()
        waits.append(round(at - began, 1) if outcomes == {"ok": 1} else float("inf"))
        if not control:
            pool.net.heal(cut)
        for job in others:
            job.answer()
        for job in healthy, *others:
            job.attempt("client.close()"), job.process.kill()
    return max(waits) > 1.5, f"the healthy reader had its parcel {waits} s after the node's start"


main(test)
