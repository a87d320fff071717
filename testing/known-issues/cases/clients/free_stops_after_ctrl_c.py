"""A free that Ctrl-C ends while its node restarts never happens.

Promise: after Ctrl-C, "a free, or the close of a group or a client, goes on in the background" (docs/python.md).
Symptom: the node is away for 4 s, far less than the call's 30 s. The client keeps running, but the parcel is still
listed and readable 35 s after the call began.
Cause: the repeats belong to the calling thread (`patiently`, crates/keelring/src/data/parcels/parcel.rs:47-54). The
background has only the present attempt, which gives a silent server up (crates/protocol/src/client/parcels/calls.rs:202).
The control restarts the node in the same way, and sends no signal.
"""

import os, signal, threading, time
from _pool import CONTROL, Pool, main


def test():
    import keelring

    signal.signal(signal.SIGINT, signal.default_int_handler)
    with Pool(1) as pool, keelring.Client(pool.file) as client, client.join_group("job", keep=60) as group:
        reference = group.put(bytes(5000))
        pool.kill(0, signal.SIGTERM)
        if not CONTROL:
            threading.Timer(0.5, os.kill, (os.getpid(), signal.SIGINT)).start()
        threading.Thread(target=lambda: (time.sleep(4), pool.start(0), time.sleep(200)), daemon=True).start()
        began = time.monotonic()
        try:
            client.free_parcels(reference)
        except KeyboardInterrupt:
            pass
        while (left := len(group.parcels())) and time.monotonic() < began + 35:
            time.sleep(0.5)
        return left > 0, f"{left} parcels are listed {time.monotonic() - began:.0f} s after the free began"


main(test)
