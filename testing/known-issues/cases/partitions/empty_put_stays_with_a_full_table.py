"""Puts of empty parcels fail because one server's table is full, although the other server's is empty.

Promise: "A put turns to another server when a table is full" (docs/parcels.md).

Symptom: in a pool of two, about a quarter of all empty puts give `TableFull`. Puts of one byte never do.

Cause: an empty parcel has no page, so `await_lender` draws its server at random
(protocol/src/client/parcels/sealing.rs). That ignores the servers which the put has turned from, and `turn_from` gives
up at the second refusal by the same one (protocol/src/client/store/mod.rs).

`--control` puts one byte each time.
"""

import time

from _pool import CONTROL, Pool, main

PUT = """
def put(data):
    try:
        return g.put(data) and "ok"
    except keelring.KeelringError as error:
        return f"{type(error).__name__}: {error}"
"""


def trial() -> tuple[bool, str]:
    pool = Pool(servers=2)
    job = pool.client("c0")
    job("g = c.join_group('job', keep=600)"), job(PUT)
    pool.must("server", "drain", 1), time.sleep(2)
    job("while put(b'x') == 'ok': pass", 200)
    pool.must("server", "add", pool.address("n1"), tries=10), time.sleep(3)
    failed = [it for it in job(f"[put({b'x' if CONTROL else b''}) for _ in range(200)]") if it != "ok"]
    return bool(failed), f"{len(failed)} of 200 puts failed beside an empty server. {failed[:1]}"


main(trial)
