"""Promise: the leader restores a pair's second copy within 60 s, given room (docs/promises.md, promise 7), and
`recover` keeps all parcels.

Symptom: one machine has a server and the pool's only warden, and dies with its disk. The operator starts a new warden,
and runs `keelring recover --lost 1`. A new server joins 100 s later, and has all its room free. The pairs never get
their second copies, and the loss of the other server then takes all of them.

Cause: a rebuilt log does not know that a group had pairs on the lost server, so no group counts as exposed
(crates/control/src/state/groups/exposure.rs, `lose`). The mover then looks at pairs only for 90 s after it has begun
(crates/control/src/leader/mover.rs, `LATE_SEALS` and `has_pairs`), even if it has itself counted missing copies.

Control: the warden's directory survives.
"""

import time

from _pool import CONTROL, Client, Pool, main, note, until


def test() -> tuple[bool, str]:
    pool = Pool(2, wardens=1)
    job = Client(pool)
    group = job.must("join", "nightly", 3000)
    parcels = {f"part{n}": job.must("put", group, f"part{n}", 100_000, 2) for n in range(60)}
    job.end()

    pool.stop(pool.wardens[0], pool.nodes[1])
    pool.wipe(1)
    if not CONTROL:
        pool.wipe_warden(0)
    pool.start_warden(0)
    time.sleep(2)
    note(pool.must("recover", "--lost", 1))
    time.sleep(100)
    pool.start_node(1)
    note(pool.must("server", "add", pool.at[1]))

    def lacking():
        return next(it for it in pool.status()["groups"] if it["name"] == "nightly")["lacking_a_copy"]

    until(lambda: lacking() == 0, 90, pause=2)
    left = lacking()

    pool.stop(pool.nodes[0])
    pool.wipe(0), pool.start_node(0)
    pool.must("format", "--server", 0)
    job = Client(pool)
    right = sum(job.patiently("read", ref, key, seconds=3)[:2] == ("OK", "right") for key, ref in parcels.items())
    return (
        right < 60,
        f"{left} of 60 pairs lacked a copy up to 90 s after the addition, and {right} survived the next loss",
    )


main(test)
