"""Promise: the other servers keep serving during an outage. Only puts that need an unconfirmed server wait for it.

Symptom: while the wardens are down, one region of three is moved, and served with `--assume-current`. About a third of
a running job's puts time out, although the two other servers have room and the group's shares. They all succeed if the
node just stays down.

Cause: the driver holds back seals there (`has_parts_to_move` in crates/protocol/src/client/driver/serve.rs), but
writers still choose that server, and never turn to another.

Control: the node stays down.

It needs the right to make mount and IPC namespaces, which stand for the second machine.
"""

import signal
import subprocess
import time
from collections import Counter

import keelring
from _data import attempt, data, put
from _pool import CONTROL, Pool, main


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
    _held = [job.grab(500, timeout=5) for _ in range(12)]
    # A first seal on a server needs the wardens, so the group needs both kinds of parts on each.
    put(group, 90, 300_000), put(group, 50, 300_000, copies=2)

    pool.stop(*pool.wardens.values()), pool.stop(pool.nodes[0], how=signal.SIGTERM)
    if not CONTROL:
        subprocess.run(["cp", "-p", first / "region", second / "region"], check=True)
        elsewhere = "unshare", "--mount", "--ipc", "sh", "-c", f'mount -t tmpfs none {first} && exec "$0" "$@"'
        pool.start_node(0, "--assume-current", region=second / "region", prefix=elsewhere)
    time.sleep(12)
    results = (attempt(group.put, data("new", 300_000), copies=1 + n % 2, timeout=2) for n in range(30))
    seen = Counter(it if isinstance(it, str) else "OK" for it in results)
    return seen["OK"] < 30, f"30 puts gave {dict(seen)}"


main(test)
