"""Promise: a parcel with two copies outlives any one server or declared rack.

Symptom: a server whose rack was declared is grown as docs/operations.md says: drain, remove, add again. It silently
loses its rack, `doctor` passes, and the loss of that one rack takes both copies of confirmed parcels.

Cause: crates/protocol/src/admin/add.rs, `add_node`, commits `Command::Add` with an empty rack unless --rack is given.

--control repeats --rack in the addition.
"""

from _racks import *


def test():
    pool = Pool(3, size="64MiB")
    for server, rack in enumerate(["east", "east", "west"]):
        pool.must("server", "rack", server, rack)
    pool.must("server", "drain", 1)
    pool.must("server", "remove", 1, "--wait-s", 30)
    pool.stop(pool.nodes[1], signal.SIGTERM)
    pool.wipe(1)
    pool.size = "96MiB"
    pool.start_node(1, spare=True)
    print(pool.must("server", "add", pool.at[1], *(("--rack", "east") if CONTROL else ())))
    parcels = put_pairs(pool)
    code, said = pool.run("doctor")
    print(said, pool.run("status")[1], sep="\n")
    lost = lose(pool, [0, 1], parcels, spares=[1])
    return lost, f"{lost} of {len(parcels)} parcels with two copies are gone with rack east; doctor had exited with {code}"


main(test)
