"""A program that does what a failed put's exception says is told wrongly that the put has failed.

Promise: "A parcel that was being sealed may exist... Ask `Group.parcels` before you repeat the call" (the exception's note).
Symptom: a put times out while its node pauses. The same client's next list succeeds without the key, and the
parcel turns up in a later one. A program that had repeated the put would have its rows twice.
Cause, by reading: `Group::call` (data/parcels/group.rs) records a running seal for lists only `if waits::was_interrupted()`, and a seal
that passes its deadline in mid-commit returns while its commit goes on.
The control gives the puts 30 s.
"""
import collections, threading
from _pool import *

def test():
    import keelring
    with Pool(2, "1GiB") as pool, keelring.Client(pool.file) as judge:
        end, counts = time.time() + 45, collections.Counter()
        def work(name):
            client = keelring.Client(pool.file)
            group, absent = client.join_group(f"job-{name}", keep=600), set()
            for number in range(10**9):
                if time.time() > end:
                    time.sleep(3)
                    return counts.update(late=len(absent & set(dict(group.parcels()))))
                keys = [b"%d-%d" % (number, it) for it in range(6)]
                try:
                    group.put_many([bytes(5000)] * 6, keys=keys, timeout=30 if CONTROL else 0.1)
                except keelring.BusyError as error:
                    listed = dict(group.parcels())
                    counts.update(failed=1, late=len(absent & set(listed)))
                    absent |= set(keys) - set(listed)
                    client.free_parcels(*listed.values())
                except keelring.PoolFullError:
                    client.free_parcels(*(it for key, it in group.parcels() if key not in absent))
        threads = [threading.Thread(target=work, args=[it]) for it in range(6)]
        [it.start() for it in threads]
        while time.time() < end:
            time.sleep(0.3)
            pool.nodes[0].send_signal(signal.SIGSTOP)
            time.sleep(1.2)
            pool.nodes[0].send_signal(signal.SIGCONT)
        [it.join() for it in threads]
        return counts["late"] > 0, f"after {counts['failed']} timeouts, {counts['late']} parcels turned up that the next list had lacked"

main(test)
