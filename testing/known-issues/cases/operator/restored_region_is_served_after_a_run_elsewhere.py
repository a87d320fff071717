"""Promise: "A server that comes back with old memory gives no page and no bytes from it", and "a node wipes a copied
or restored region". Also and a freed parcel never comes back.

Symptom: a node crashes. The operator copies its two files, and starts it in another IPC namespace, as in a container,
with a truthful `--assume-current`. Jobs go on. Later the operator undoes the move: stops that node, copies the files
back, and starts the node as at first, with no flag. It serves the old memory. A freed parcel is read and listed
again, and a confirmed one is missing from the list, with no error. The leader has seen the later run, and is not asked.

Cause: crates/node/src/region/identity.rs:146 trusts the first namespace's count, which has missed the other run.
crates/node/src/region/stops.rs:66 raises a doubt only about a copy of an orderly stop, and
crates/protocol/src/admin/leader/runs.rs:12-19 accepts any undoubted run, whichever run it follows.

It needs `unshare --ipc`. --control runs the second node in the first namespace.
"""

from _pool import *


def test():
    import keelring

    pool = Pool(1)
    with keelring.Client(pool.file) as client:
        first = client.join_group("job", keep=600).put(b"first", key=b"first")

    pool.stop(pool.nodes[0])
    backup = {path: path.read_bytes() for path in pool.dir.glob("region0*")}
    pool.start_node(0, "--assume-current", prefix=() if CONTROL else ("unshare", "--ipc"))
    with keelring.Client(pool.file) as client:
        client.join_group("job", keep=600).put(b"second", key=b"second")
        client.free_parcels(first)
    time.sleep(3)

    pool.stop(pool.nodes[0], signal.SIGTERM)
    for path, data in backup.items():
        path.write_bytes(data)
    if not pool.start_node(0, may_refuse=True):
        return False, "the node refused the restored region"
    time.sleep(3)
    try:
        client = keelring.Client(pool.file, timeout=5)
        keys = [key for key, _ in client.join_group("job", keep=600).parcels()]
        freed = client.read_parcel(first)
    except keelring.KeelringError as error:
        return False, f"the restored region was refused: {error}"
    return True, f"the list is {keys} and not [b'second'], and the freed parcel reads {freed}; doctor exits with {pool.run('doctor')[0]}"


main(test)
