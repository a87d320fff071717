"""A read of a stream ignores its timeout, and hangs for as long as another thread repeats an append to a full pool.

Promise: `timeout` limits each wait for the pool, and readers see appended bytes at once.
Symptom: with `timeout=2`, a producer repeats a `write` that raises `PoolFullError`, as the guide allows. A read of
the stream's last ten bytes, which are in local memory, takes from several seconds up to as long as the producer tries.
Cause: an append keeps the stream's lock while it waits for the pool. A read of the tail needs that lock
(crates/keelring/src/data/stream/reader.rs:93), and waits for it with no deadline and no turn (stream/mod.rs:154-160).
On Python's main thread it only polls `try_lock`. So do `write` and `trim`.
In the control, the producer stops at its first `PoolFullError`.
"""

import threading, time
from _pool import CONTROL, Pool, main


def test():
    import keelring

    with Pool(1, "64MiB") as pool, keelring.Client(pool.file, timeout=2) as client:
        stream, is_full, end = client.stream(), threading.Event(), time.monotonic() + 40

        def produce():
            while time.monotonic() < end and not (CONTROL and is_full.is_set()):
                try:
                    stream.write(bytes(100_000))
                except (keelring.PoolFullError, keelring.BusyError):
                    is_full.set()

        (producer := threading.Thread(target=produce)).start()
        if not is_full.wait(20):
            raise RuntimeError("the pool did not fill")
        longest, reader = 0, stream.reader()
        for _ in range(5):
            reader = stream.reader()
            reader.seek(-10, 2)
            began = time.monotonic()
            try:
                reader.read(10)
            except keelring.BusyError:
                pass
            longest = max(longest, time.monotonic() - began)
        end = 0
        producer.join()
        return longest > 5, f"with a timeout of 2 s, the longest read of ten bytes took {longest:.1f} s"


main(test)
