"""Promise: restarting a node may cost time, but never data.

Symptom: a node is stopped in good order, and starts again before its volume is mounted. 25 s later the operator stops
it, mounts the volume and starts it. The region there is intact and current, and the machine has not rebooted. Yet its
parcels stay unreadable and its holders have lost their pages, because the wardens have formatted the blank stand-in.

Cause: crates/protocol/src/admin/revive.rs:56-67 takes any blank region at the usual path for lost memory after four
leases. client/driver/mod.rs:129-136 gives the seat up after the same time, whether or not there was a format.

It mounts a tmpfs in a mount namespace of its own. --control leaves the node stopped for those 25 s.
"""
from _pool import *


def test(control):
    pool = Pool(3, volumes=["n0"])
    volume = os.path.dirname(pool.region("n0"))
    device = pool.mount("device", "--bind", volume)
    client, holder = pool.client(), pool.client(patient_transfers=True)
    made = fill(client.join_group("job", keep=600, timeout=20), servers=range(3))
    pages, data = holder.grab(40_000), os.urandom(4096) * 40_000  # More than two servers have.
    pages.write(data)

    pool.kill("n0", signal.SIGTERM)
    sh(["umount", volume])
    if not control:
        pool.start("n0")
    time.sleep(25)
    pool.kill("n0", signal.SIGTERM)
    sh(["mount", "--bind", device, volume])
    pool.start("n0")
    time.sleep(5)

    seen = read_all(pool.client(), made, patience=30)
    try:
        held = "whole" if pages.read() == data else "wrong"
    except keelring.KeelringError as error:
        held = Refusal.of(error).kind
    return set(seen) != {"whole"} or held != "whole", f"with the volume back, the parcels are {seen}, and a holder's pages are {held}"


main(test)
