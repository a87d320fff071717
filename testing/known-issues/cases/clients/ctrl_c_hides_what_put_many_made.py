"""On a healthy pool, Ctrl-C in `put_many` leaves all its parcels, and the exception says nothing of them.

Promise: "a failed or interrupted put either never becomes visible, or stays, and its error says so", and
"The exception's `made` has a reference for each buffer that is known to be a parcel" (_native.pyi).
Symptom: the signal comes 1 ms into the call. The KeyboardInterrupt has no note, and `.made` is an AttributeError.
Cause: `detach` (integrations/python/src/signals.rs) looks for signals only every 100 ms, and not at the end of the call.
The call succeeds, and the interpreter raises just afterwards and drops the result. `put` and `seal` are the same.
The control pauses the node for 0.3 s, so that the library sees the signal.
"""
import threading
from _pool import *

def test():
    import keelring
    signal.signal(signal.SIGINT, signal.default_int_handler)
    with Pool(1) as pool, keelring.Client(pool.file) as client:
        ended = unsaid = 0
        for turn in range(20):
            group, buffers, returned = client.join_group(f"job-{turn}"), [bytes(20000)] * 1000, False
            client.free_parcels(group.put(b"first"))
            if CONTROL:
                pool.nodes[0].send_signal(signal.SIGSTOP)
                threading.Timer(0.3, pool.nodes[0].send_signal, [signal.SIGCONT]).start()
            try:
                threading.Timer(0.001, os.kill, [os.getpid(), signal.SIGINT]).start()
                group.put_many(buffers)
                returned = True
                time.sleep(5)
            except KeyboardInterrupt as error:
                ended += not returned
                unsaid += not returned and bool(group.parcels()) and not hasattr(error, "made")
            time.sleep(0.4 * CONTROL)
            group.close()
        assert ended
        return unsaid > 0, f"{unsaid} of {ended} interrupted calls left parcels, with no `made` and no note"

main(test)
