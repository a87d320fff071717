"""Promise: a freed parcel never comes back, and a list is complete or fails.

Trigger: while the wardens are down, a stopped node's region is copied to another machine, and served there with
`--assume-current`. A job that had a lease tries to free one parcel there, and to put others. The move is then called
off, and the first machine's node is started with no flag. See journal/bug-original-undid-work-on-an-assumed-copy.md.

Control: the wardens run during the move, so the original is refused.

It needs the right to make mount and IPC namespaces, which stand for the second machine.
"""

import signal
import subprocess
import time

import keelring
from _data import attempt, data, read
from _pool import CONTROL, Pool, main, until


def test() -> tuple[bool, str]:
    pool = Pool(3, size="64MiB", start=False)
    first, second = pool.dir / "first", pool.dir / "second"
    first.mkdir(), second.mkdir()
    pool.start_node(0, region=first / "region"), pool.start_node(1), pool.start_node(2)
    for warden in pool.warden_at:
        pool.start_warden(warden)
    pool.must("format", "--seats", 16)
    pool.await_wardens(3)
    job = keelring.Client(pool.file, name="job")
    group = job.join_group("nightly", keep=3000)
    [job.grab(2000, timeout=5) for _ in range(8)]

    def put_on_server_0(prefix, count):
        found, others = {}, []
        for number in range(40_000):
            key = f"{prefix}-{number}"
            reference = attempt(group.put, data(key, 100_000), key=key.encode(), timeout=2)
            if not isinstance(reference, str):
                found.update({key: reference}) if reference.server == 0 else others.append(reference)
            if len(found) == count:
                job.free_parcels(*others)
                return found
        raise RuntimeError("no put went to server 0")

    ((key, freed),) = put_on_server_0("old", 1).items()
    if not CONTROL:
        pool.stop(*pool.wardens.values())
    pool.stop(pool.nodes[0], how=signal.SIGTERM)
    subprocess.run(["cp", "-p", first / "region", second / "region"], check=True)
    elsewhere = "unshare", "--mount", "--ipc", "sh", "-c", f'mount -t tmpfs none {first} && exec "$0" "$@"'
    pool.start_node(0, "--assume-current", region=second / "region", prefix=elsewhere)
    if not until(lambda: attempt(job.free_parcels, freed, timeout=2) is None, 15):
        return False, "the copy took no free before the wardens had recorded it"
    new = put_on_server_0("new", 5)
    job.close()
    time.sleep(3)

    pool.stop(pool.nodes[0], how=signal.SIGTERM)
    pool.start_node(0, region=first / "region", may_refuse=True)
    if not CONTROL:
        for warden in pool.warden_at:
            pool.start_warden(warden)
        until(lambda: pool.run("limit")[0] == 0, 30)
    time.sleep(3)
    with keelring.Client(pool.file, name="later") as later:
        old, reads = read(later, key, freed), {read(later, *it, timeout=1) for it in new.items()}
        keys = attempt(later.join_group("nightly", keep=3000).parcels, timeout=3)
    keys = keys if isinstance(keys, str) else {it.decode() for it, _ in keys}
    is_short = not isinstance(keys, str) and not keys >= set(new)
    return (
        old == "right" or is_short,
        f"the freed parcel's read gave {old}, the five new ones' gave {reads}, and the list gave {keys}",
    )


main(test)
