"""Promises: a close gives every page back, and waits about 2 s for a silent server.

Symptom: the node is away for half a second, for an orderly restart. A close that begins then fails with
UNREACHABLE after 1.0 s, although the client has had a session and its seat again for half a second. Its
pages stay out of use for its whole lease, which is an hour here.

Cause: the close waits for CLOSE_SILENCE, which is 1 s, from the last moment without a `problem`
(crates/keelring/src/runtime/mod.rs:155-162). A resumed session clears that problem only after it has
waited for the node to be 735 ms old (crates/protocol/src/client/driver/holding.rs:59).

With --control, the node restarts in the same way 2 s before the close.
"""

import threading
from _pool import *

def test():
    pool = Pool()
    for _ in range(5):
        client = Client(lease_us=3600 * 10**6)
        client.hold(1000)
        pool.stop(0, signal.SIGTERM)
        began, back = monotonic(), []
        restart = threading.Timer(0.45, lambda: (pool.start(0), back.append(monotonic() - began)))
        restart.start()
        sleep(2.5 if CONTROL else 0)
        status, took = client.close(), monotonic() - began
        restart.join()
        if back[0] > 0.8:
            continue  # This machine was too slow for a verdict.
        if status == "OK":
            return False, "the close succeeded"
        sleep(10)
        missing = pool.pages()[0] - pool.free()[0]
        return True, f"the node was back after {back[0]:.2f} s, the close gave {status} after {took:.2f} s, and {missing} pages are still away 10 s later"
    raise RuntimeError("the node never restarted in time")

main(test)
