"""Pairs that a list has shown vanish with one server, and the group's next list has no error.

Promise: "A list of a group's parcels is complete, or comes with an error" (promise 6). A list gives `PartlyLost`
once the group may have lost a parcel. While one copy's server is silent, a list is complete.

Symptom: a writer is killed in the middle of its puts of pairs. Its successor lists the group, and reads every listed
parcel. Then one server loses its memory. Some of those parcels are `Gone`, though nobody has freed them, and the list
lacks them and has no error. With `--pause`, the writer and then the server are only paused, and the list is short
meanwhile.

Cause: a pair is listed as soon as its first root is sealed. The second root stands in for that only after a further CAS
(protocol/src/client/parcels/sealing.rs, `seal_roots`). Until then a list skips it (reference.rs, `of_root`), the mover
does not copy it (survey.rs), and a searcher frees it once the first is lost (rootless.rs, `judge`). But the list
(listing.rs, `may_skip`) and the wardens (exposure.rs, `lose`) assume that every listed root has a twin that counts.

`--control` lets the writer finish its puts before it is killed.
"""

import signal
import sys
import time

from _pool import CONTROL, Pool, SetUp, main

PAUSE = "--pause" in sys.argv
WRITE = """
stop, count, has_put = False, iter(range(10**9)), threading.Event()
def work():
    while not stop:
        keys = [b"%d" % next(count) for _ in range(16)]
        g.put_many([it * 9 for it in keys], keys=keys, copies=2)
        has_put.set()
threads = [threading.Thread(target=work) for _ in range(8)]
[it.start() for it in threads]
assert has_put.wait(30), "no put has succeeded"
"""
LOOK = """
def look(known):
    got = c.read_parcels([(it, 0, it.nbytes) for _, it in known], return_exceptions=True, timeout=10)
    return ["read" if it == key * 9 else type(it).__name__ for (key, _), it in zip(known, got)]
"""


def trial() -> tuple[bool, str]:
    pool = Pool(servers=3, size="256MiB")
    reader = pool.client("c1")
    reader(LOOK)
    for attempt in range(3 if CONTROL else 15):
        writer = pool.client("c0")
        for it in reader, writer:
            it(f"g = c.join_group('job{attempt}', keep=600)")
        writer(WRITE), time.sleep(0.25)
        if CONTROL:
            writer("stop = True; [it.join() for it in threads]")
        writer.process.send_signal(signal.SIGSTOP if PAUSE else signal.SIGKILL)
        time.sleep(0.2)
        reader("known = g.parcels()")
        if set(reader("look(known)")) != {"read"}:
            raise SetUp("a listed parcel cannot be read")
        count, server = reader("len(known)"), attempt % 3
        node = f"n{server}"
        if PAUSE:
            pool.procs[node].send_signal(signal.SIGSTOP)
            listed = reader.ask("len(set(known) - set(g.parcels(timeout=5)))")
            pool.procs[node].send_signal(signal.SIGCONT), writer.process.send_signal(signal.SIGCONT)
            writer("stop = True; [it.join() for it in threads]")
            later = reader("len(set(known) - set(g.parcels()))")
            print(f"{count} listed. Missing in the pause: {listed}. Missing afterwards: {later}.", flush=True)
            if listed["r"] == "ok" and listed["v"]:
                return (
                    True,
                    f"Beside one paused server, a list with no error lacked {listed['v']} of {count} listed pairs.",
                )
            pool.kill("c0")
        else:
            pool.kill(node), pool.wipe(node), pool.start(node)
            pool.must("format", "--server", server, tries=40)
            time.sleep(12)
            reader.ask("g.parcels()")  # This one may report the reader's lost lease.
            listed, reads = reader.ask("len(set(known) - set(g.parcels()))"), reader("look(known)")
            gone = reads.count("ParcelGoneError")
            print(
                f"{count} listed. After the loss of server {server}, {gone} are gone. Missing from the list: {listed}",
                flush=True,
            )
            if listed["r"] == "ok" and (listed["v"] or gone):
                return (
                    True,
                    f"{gone} of {count} listed and read pairs are Gone after one server's loss. The list lacks "
                    f"{listed['v']}, and has no error.",
                )
        reader("g.close()")
    return False, "Every list was complete, or came with an error."


main(trial)
