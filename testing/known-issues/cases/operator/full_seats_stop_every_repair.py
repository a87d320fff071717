"""docs/parcels.md: the leader restores a second copy whose server is lost. docs/operations.md sizes `--seats`
as "one seat for each client of that server, and one for each that died in the last 30 s".

Symptom: a pool has exactly that many seats. One server reboots, and is formatted again. No copy is ever restored,
though 95% of the pool is free, and the warden logs nothing. A second reboot a minute later loses parcels with two copies.

Cause: the mover needs a free seat of its own (crates/protocol/src/admin/leader/mover/porter.rs). None is set aside
for it, and `NoSeat` is swallowed.

--control has two seats more.
"""

from _pool import *


def test():
    import keelring

    pool = Pool(3, flags=("--seats", 6 if CONTROL else 4))
    clients = [keelring.Client(pool.file, name=f"worker-{it}") for it in range(4)]
    groups = [it.join_group("job", keep=600) for it in clients]
    references = [groups[it % 4].put(content(it, 100_000), copies=2) for it in range(120)]
    for node, pause in (0, 60), (1, 3):
        pool.stop(pool.nodes[node])
        pool.wipe(node)
        pool.start_node(node)
        assert sleep_until(lambda: pool.run("status")[0] == 0, 40, 1)
        time.sleep(pause)
    for _ in range(3):  # Each lost lease is reported once.
        with contextlib.suppress(keelring.LeaseLostError):
            clients[0].grab(1).close()
    lost = 0
    for key, reference in enumerate(references):
        try:
            assert clients[0].read_parcel(reference) == content(key, 100_000)
        except keelring.ParcelGoneError:
            lost += 1
    return lost, f"{lost} of {len(references)} parcels with two copies are gone after two reboots over a minute apart"


main(test)
