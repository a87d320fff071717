"""Promise: "A put or seal that [Ctrl-C] ends leaves no parcel."

Symptom: Ctrl-C ends a put while its node pauses for 0.4 s, and the exception leaves `with Client(...)`. The put raised
before the node went on, so it had not succeeded. Its parcel is listed for as long as the group lasts.

Cause: crates/keelring/src/data/parcels/group/unwanted.rs:42 only posts the free, and the close does not wait for it.

--control waits 1 s before the close.
"""

import threading

from _pool import *


def test():
    import keelring

    signal.signal(signal.SIGINT, signal.default_int_handler)
    pool, rounds, ended, left = Pool(1, flags=("--seats", 256)), 50, [], []
    node, judge = pool.nodes[0], keelring.Client(pool.file)
    listing = judge.join_group("job", keep=600)

    def pause_and_interrupt(resumed):
        time.sleep(random.uniform(0.005, 0.01))
        node.send_signal(signal.SIGSTOP)
        time.sleep(0.1)
        os.kill(os.getpid(), signal.SIGINT)
        time.sleep(0.3)
        resumed.set()
        node.send_signal(signal.SIGCONT)

    for turn in range(rounds):
        fault, made = threading.Thread(target=pause_and_interrupt, args=[resumed := threading.Event()]), []
        with keelring.Client(pool.file) as client:
            group = client.join_group("job", keep=600)
            made.append(group.put(b"first"))
            try:
                fault.start()
                while True:
                    key = b"%d-%d" % (turn, len(made))
                    made.append(group.put(b"rows", key=key))
            except KeyboardInterrupt:
                if not resumed.is_set():
                    ended.append(key)
            time.sleep(1 * CONTROL)
        fault.join()
        judge.free_parcels(*made)
    time.sleep(10)
    left = set(ended) & set(dict(listing.parcels()))
    assert ended
    return left, f"{len(left)} of {len(ended)} puts that Ctrl-C had ended left a parcel"


main(test)
