"""Promise: "A node that refuses to start has changed nothing", with after SIGTERM, it starts in a new IPC namespace.

Symptom: a container's node is stopped in good order, and started with `--populate`, which its tmpfs is too small for.
After that refusal it starts as before, but no warden vouches for it, so its parcels stay out of reach. `doctor` says to
delete the region or to give `--assume-current`.

Cause: crates/node/src/tcp/acceptor.rs:53-56 fails after `Region:open` has deleted the receipt
and begun a run. crates/node/src/region/rescue.rs:129 then records the stop of that run, which no warden has seen.

It needs `unshare --ipc` and `mount`. --control leaves the refused start out.
"""

from _pool import *

CONTAINER = dict(prefix=("unshare", "--ipc"), may_refuse=True)


def test():
    import keelring

    pool = Pool(1, start=False)
    (volume := pool.dir / "volume").mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=100m,mode=700", "tmpfs", volume], check=True)
    pool.mounts.append(volume)
    start = lambda *flags: pool.start_node(0, *flags, region=volume / "region", **CONTAINER)
    assert start(), pool.log("node0")
    pool.must("format", "--seats", 64)
    pool.start_warden(0)
    pool.await_wardens(1)
    client = keelring.Client(pool.file, timeout=20)
    reference = client.join_group("job", keep=600).put(b"rows")
    time.sleep(2)
    pool.stop(pool.nodes[0], signal.SIGTERM)
    if not CONTROL:
        assert not start("--populate")
        pool.nodes[0].wait()
        print(pool.log("node0").splitlines()[-1])
    if not start():
        return True, f"the plain start is refused too: {pool.log('node0').splitlines()[-1]}"
    try:
        return client.read_parcel(reference) != b"rows", "the node started, and the parcel was read"
    except keelring.KeelringError as error:
        print(pool.log("node0"), pool.log("warden0"), pool.run("doctor")[1], sep="\n")
        return True, f"the node started, but: {error}"


main(test)
