"""The end of `with Client(...)` drops an interrupted free, and says nothing.

Promise: the client's close "fails with `Busy` if the work is unfinished" (journal/bug-listed-parcels-were-freed.md, and
`Client::close`), and "A free or a close goes on in the background" (docs/python.md).
Symptom: Ctrl-C ends a free while its node is paused for longer than the client's timeout. The block ends with no
exception, and the parcel stays for as long as its group. An explicit `close()` names only the silent server.
Cause: `Client::stop` (crates/keelring/src/client.rs) gives the thread's `Unreachable` before it looks at `has_freed`, and
Python's `__exit__` swallows that. A silent server is just what keeps a free unfinished, so `Busy::Unfreed` is hidden.
The control lets the node go on within the timeout.
"""
import threading
from _pool import *

def test():
    import keelring
    signal.signal(signal.SIGINT, signal.default_int_handler)
    with Pool(1) as pool, keelring.Client(pool.file) as judge:
        group, said = judge.join_group("job", keep=600), None
        parcel = group.put(b"rows")
        try:
            with keelring.Client(pool.file, timeout=3) as client:
                client.read_parcel(parcel)
                pool.nodes[0].send_signal(signal.SIGSTOP)
                time.sleep(1)
                (resume := threading.Timer(1 if CONTROL else 12, pool.nodes[0].send_signal, [signal.SIGCONT])).start()
                threading.Timer(0.2, os.kill, [os.getpid(), signal.SIGINT]).start()
                try:
                    client.free_parcels(parcel)
                except KeyboardInterrupt:
                    pass
                if "--close" in sys.argv:
                    client.close()
        except keelring.KeelringError as error:
            said = error
        resume.join()
        time.sleep(5)
        left = len(group.parcels())
        return bool(left) and "free" not in str(said), f"{left} parcel is left, and the close raised {said!r}"

main(test)
