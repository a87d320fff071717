"""Pairs, and the loss of a rack."""
from _pool import *


def put_pairs(pool):
    import keelring
    parcels = {}
    for turn in range(8):
        with keelring.Client(pool.file) as client:
            group = client.join_group("job", keep=600)
            for key in range(10 * turn, 10 * turn + 10):
                parcels[key] = group.put(content(key, 9000), key=b"%d" % key, copies=2)
    return parcels


def lose(pool, nodes, parcels, spares=()):
    """Cuts the power of some nodes, and counts the parcels that cannot be read afterwards."""
    import keelring
    for node in nodes:
        pool.stop(pool.nodes[node])
    for node in nodes:
        pool.wipe(node)
        pool.start_node(node, spare=node in spares)
    if not sleep_until(lambda: pool.run("status")[0] == 0, 40, 1):
        raise RuntimeError("the rack did not come back")
    time.sleep(2)
    client, lost = keelring.Client(pool.file, timeout=5), 0
    for key, reference in parcels.items():
        try:
            assert client.read_parcel(reference) == content(key, 9000)
        except keelring.ParcelGoneError:
            lost += 1
    return lost
