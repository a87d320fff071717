"""Promise: a read of a parcel that no longer exists gives `Gone` (docs/parcels.md).

Symptom: `keelring server add` is interrupted, and its node is stopped. A read of a parcel whose server has been
removed then gives `Busy`, although every member of the pool answers.

Cause: clients count the reserved number as a silent server, which might have the parcel.

With --control nobody adds a server.
"""

import signal
import time

import keelring
from _pool import CONTROL, Pool, main


def test() -> tuple[bool, str]:
    pool = Pool(3, size="64MiB")
    with keelring.Client(pool.file) as client:
        group = client.join_group("job", keep=600)
        parcel = group.put(b"rows")
        pool.must("server", "drain", parcel.server)
        pool.must("server", "remove", parcel.server, "--wait-s", 30)
        client.free_parcels(parcel)
    pool.start_node(3, spare=True)
    if not CONTROL:
        logged = len(pool.log("warden0"))
        adder, end = pool.spawn("server", "add", pool.at[3]), time.monotonic() + 10
        while pool.at[3] not in pool.log("warden0")[logged:] + pool.file.read_text() and time.monotonic() < end:
            time.sleep(0.0005)
        pool.stop(adder), pool.stop(pool.nodes[3], signal.SIGKILL)
        print(pool.log("warden0")[logged:], adder.stdout.read())
    time.sleep(3)
    print(pool.run("status")[1])
    try:
        keelring.Client(pool.file).read_parcel(parcel, timeout=5)
    except keelring.KeelringError as error:
        return not isinstance(error, keelring.ParcelGoneError), f"a read of a freed parcel gives {error!r}"
    raise RuntimeError("a freed parcel was read")


main(test)
