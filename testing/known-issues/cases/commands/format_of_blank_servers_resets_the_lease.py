"""Promise: a plain `format` of servers that are all blank keeps the pool's settings (docs/operations.md), and a
client keeps its pages through a pause that the pool's lease covers.

Symptom: a pool has a lease of 120 s and 200 seats. After a power cut its servers stay blank, since the wardens cannot
prove a reboot, and the operator runs `keelring format`, as the guide and `doctor` say. The pool silently comes back
with the default lease of 30 s and the default seats. A client that is paused for 45 s then loses its pages.

Cause: the command takes the lease, seats and quarantine only from another server that can be read and is not being
formatted (crates/cli/src/shape.rs, `reference_geometry`). It never asks the wardens, whose log has each geometry.

A refusal of the plain command holds.

Control: the command names the settings, and must succeed. After a second power cut the wardens see the reboot, and
format the servers themselves.
"""

import signal
import time

from _pool import CONTROL, Client, Pool, main, until

SETTINGS = "--seats", 200, "--lease-s", 120


def cut_power(pool, boot):
    pool.stop(*pool.nodes.values(), *pool.wardens.values())
    (pool.dir / "boot").write_text(boot)
    for node in pool.at:
        pool.wipe(node), pool.start_node(node)
    for warden in pool.warden_at:
        pool.start_warden(warden)


def test() -> tuple[bool, str]:
    pool = Pool(3, size="512MiB", flags=SETTINGS)
    cut_power(pool, "first")
    time.sleep(3)
    code, said = pool.tell("format", *(SETTINGS if CONTROL else ()))
    if code != 0:
        return CONTROL or code is None, f"the format gave {code}: {said}"
    if CONTROL:
        pool.await_wardens(3)
        time.sleep(3)
        cut_power(pool, "second")
    if not until(lambda: pool.run("status")[0] == 0, 60, pause=1):
        raise RuntimeError("the pool did not come back")
    seats = pool.status()["servers"][0]["seats"]
    job = Client(pool, "paused")
    job.must("grab", 1000)
    time.sleep(2)
    job.child.send_signal(signal.SIGSTOP)
    time.sleep(45)
    held = sum(it["pages"] for it in pool.status()["clients"] if it["name"] == "paused")
    job.child.send_signal(signal.SIGCONT)
    seen = (
        f"the pool had 200 seats and a lease of 120 s; it has {seats} seats, and a client has {held} pages after a "
        "pause of 45 s"
    )
    return held == 0 or seats != 200, seen


main(test)
