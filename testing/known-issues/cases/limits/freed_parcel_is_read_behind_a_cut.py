"""Promise: a freed parcel never comes back. A reader that is cut off with server 0 reads two-copy
parcels after their free was confirmed. --control cuts off the server alone.
Cause: crates/protocol/src/client/parcels/lookup.rs:3 counts a found part at once, under a map of any age.
"""
from _pool import *


def test(control):
    pool = Pool(3)
    client = pool.client(timeout=60)
    made = fill(group := client.join_group("job", keep=600), copies=2)
    job = Job(pool, "elsewhere" if control else "n0")
    need(job("read_all(client, made)", made=made) == {"whole": len(made)}, "the parcels are whole at first")
    pool.net.cut(["n0"])
    time.sleep(16)
    if refusal := attempt(client.free_parcels, *made):
        return False, f"the free gave {refusal}"
    seen = job("read_all(client, made)")
    return "whole" in seen or "wrong" in seen, f"after the confirmed free, the reader sees {seen}"


main(test)
