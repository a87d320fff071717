"""Promise: a parcel with two copies outlives any one server or declared rack.

Symptom: both servers of rack east are grown in one maintenance, as docs/operations.md says, and are added again in the
other order. One silently loses its rack, and the loss of that rack takes both copies of confirmed parcels.

Cause: `choose_number` (admin/add.rs) gives the first addition the lowest free number, which overwrites the removed
entry from which `last_rack_at` (map/view.rs) would take the second one's rack.

--control adds them in the order of their numbers.
"""
from _racks import *


def test():
    pool = Pool(4, size="64MiB")
    for server, rack in enumerate(["east", "east", "west", "west"]):
        pool.must("server", "rack", server, rack)
    for server in 0, 1:
        pool.must("server", "drain", server)
        pool.must("server", "remove", server, "--wait-s", 30)
        pool.stop(pool.nodes[server], signal.SIGTERM)
        pool.wipe(server)
    pool.size = "96MiB"
    for server in (0, 1) if CONTROL else (1, 0):
        pool.start_node(server, spare=True)
        print(pool.must("server", "add", pool.at[server]))
    parcels = put_pairs(pool)
    code, said = pool.run("doctor")
    print(said, pool.run("status")[1], sep="\n")
    lost = lose(pool, [0, 1], parcels, spares=[0, 1])
    return lost, f"{lost} of {len(parcels)} parcels with two copies are gone with rack east; doctor had exited with {code}"


main(test)
