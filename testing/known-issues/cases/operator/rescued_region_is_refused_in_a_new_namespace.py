"""Promise: "After SIGTERM, a node also starts in a new IPC namespace", with the rescue of a deleted file.

Symptom: a container's region is deleted, and the operator does what `doctor` says: SIGTERM, and a new start. The
node refuses to start, as after a crash, until somebody gives it `--assume-current`.

Cause: crates/node/src/region/rescue.rs:125-132 leaves the `.stop` receipt only if the file was not deleted, and
`write_back` (:105) leaves none.

It needs `unshare --ipc`. --control does not delete the file.
"""

from _pool import *


def test():
    import keelring

    pool = Pool(1)
    client = keelring.Client(pool.file, timeout=15)
    reference = client.join_group("job", keep=600).put(b"rows")
    if not CONTROL:
        pool.region(0).unlink()
    time.sleep(2)
    pool.stop(pool.nodes[0], signal.SIGTERM)
    if not pool.start_node(0, prefix=("unshare", "--ipc"), may_refuse=True):
        return True, f"after SIGTERM the node refuses to start: {pool.log('node0').splitlines()[-1]}"
    try:
        return client.read_parcel(reference) != b"rows", "the node started, and the parcel was read"
    except keelring.KeelringError as error:
        return True, f"the node started, but: {error}"


main(test)
