"""Promise 7: a pair outlives any one server, and its second copy comes back while there is room.

One copy's list of pages is damaged, and `audit --repair` discards it before a leader has seen that.
No new copy is made, and the loss of the other server costs the parcel.

Cause: the leader replaces a damaged part only while that is still there (journal/bug-damaged-copy-was-never-restored.md).
Control: nobody runs `audit --repair`.
"""

from _pool import *

KEY = b"the key of a damaged root"


def trial(control: bool) -> tuple[bool, str]:
    pool = Pool(2, size="32MiB", flags=("--seats", 32))
    with pool.client() as client:
        pair = client.join_group("job", keep=600).put(b"rows", key=KEY, copies=2)
    pool.kill_warden(0)
    with open(f"{pool.memory}/region0", "r+b") as region:
        region.seek(region.read().index(KEY))
        region.write(b"T")
    if not control:
        pool.run("audit", "--repair")
    pool.start_warden(0)
    time.sleep(30)
    pool.kill(1)
    found = attempt(pool.client(timeout=5).read_parcel, pair)
    return found != b"rows", f"after one server's loss the pair gives {found!r}"


main(trial)
