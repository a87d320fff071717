"""A program that follows the guide's recipe for Ctrl-C loses a parcel, with no error.

Promise: "A put or seal that it ends leaves no parcel. But Python also raises just after a call that has
succeeded, so ask `tell` or `parcels` before you repeat one" (docs/python.md). A listed parcel lasts until it is freed.
Symptom: Ctrl-C ends a put while its node pauses for 0.2 s. `parcels()` then lists the parcel, so the program does not
repeat the put. A moment later the library frees that parcel, and the job's output lacks it.
Cause: crates/keelring/src/data/parcels/group/unwanted.rs:29-33 lets the seal finish and frees the parcel in the
background. A list (crates/keelring/src/data/parcels/group.rs:283) neither waits for that nor hides the parcel.
The control pauses the node in the same way, and sends no signal.
"""

import os, random, signal, threading, time
from _pool import CONTROL, Pool, main


def test():
    import keelring

    signal.signal(signal.SIGINT, signal.default_int_handler)
    with Pool(1) as pool, keelring.Client(pool.file) as client, client.join_group("job", keep=60) as group:
        group.put(b"first")
        node, rounds, lost = pool.nodes[0], 40, 0

        def pause_and_interrupt():
            time.sleep(random.uniform(0.01, 0.02))
            node.send_signal(signal.SIGSTOP)
            time.sleep(0.03)
            if not CONTROL:
                os.kill(os.getpid(), signal.SIGINT)
            time.sleep(0.17)
            node.send_signal(signal.SIGCONT)

        for turn in range(rounds):
            fault, keys = threading.Thread(target=pause_and_interrupt), []
            try:
                fault.start()
                while fault.is_alive():
                    keys.append(b"%d-%d" % (turn, len(keys)))
                    group.put(b"rows", key=keys[-1])
            except KeyboardInterrupt:
                if keys and keys[-1] not in dict(group.parcels()):  # The guide's recipe.
                    group.put(b"rows", key=keys[-1])
            fault.join()
            time.sleep(0.3)
            listed = group.parcels()
            lost += bool(set(keys) - set(dict(listed)))
            client.free_parcels(*(reference for _, reference in listed))
        return lost > 0, f"in {lost} of {rounds} rounds, a parcel that the list had shown was gone 0.3 s later"


main(test)
